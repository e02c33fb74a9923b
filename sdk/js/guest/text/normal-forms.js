// Unicode's normal forms (UAX #15), which the engine lacks.

import FORMS from "generated:normal-forms";

import { headingOf, openTable } from "./table.js";

/** See `normalForms` in build/unicode.js. */
const factsOf = openTable(FORMS);
const [COMBINING_CLASS, CANONICAL, COMPATIBLE, COMPOSITES] = [0, 1, 2, 3];

/** Korean syllables have no entries. They are numbered by their leading consonant, vowel and trailing consonant, of which 0 is none. */
const [FIRST_SYLLABLE, FIRST_LEAD, FIRST_VOWEL, NO_TRAIL] = [0xac00, 0x1100, 0x1161, 0x11a7];
const [LEADS, VOWELS, TRAILS] = [19, 21, 28];

/** For each form, the runs of characters that it may change, with the one before. @type {Record<string, RegExp>} */
const UNSETTLED = Object.fromEntries(Object.entries(headingOf(FORMS)).map(([form, ranges]) => [form, new RegExp(`[^]?[${ranges}]+`, "gu")]));

/** @type {(character: string) => number} */
export const combiningClass = (character) => factsOf(character)[COMBINING_CLASS] ?? 0;

/** @type {(text: string, form: string) => string} */
export function normalize(text, form) {
  if (!Object.hasOwn(UNSETTLED, form)) throw new RangeError("The normalization form should be one of NFC, NFD, NFKC, NFKD.");
  if (!/[^\0-\x9f]/.test(text)) return text;
  return text.replace(UNSETTLED[form], (run) => {
    const parts = decompose(run, form.includes("K") ? COMPATIBLE : CANONICAL);
    return (form.endsWith("C") ? compose(parts) : parts).join("");
  });
}

/** @type {(index: number, count: number) => boolean} */
const isBelow = (index, count) => index >= 0 && index < count;

/** @param {string} character */
function partsOfSyllable(character) {
  const index = character.charCodeAt(0) - FIRST_SYLLABLE;
  if (!isBelow(index, LEADS * VOWELS * TRAILS)) return character;
  const open = String.fromCharCode(FIRST_LEAD + index / TRAILS / VOWELS, FIRST_VOWEL + (Math.floor(index / TRAILS) % VOWELS));
  return index % TRAILS === 0 ? open : open + String.fromCharCode(NO_TRAIL + (index % TRAILS));
}

/** @type {(first: string, second: string) => string | undefined} */
function composite(first, second) {
  const [lead, syllable] = [first.charCodeAt(0) - FIRST_LEAD, first.charCodeAt(0) - FIRST_SYLLABLE];
  const [vowel, trail] = [second.charCodeAt(0) - FIRST_VOWEL, second.charCodeAt(0) - NO_TRAIL];
  if (isBelow(lead, LEADS) && isBelow(vowel, VOWELS)) return String.fromCharCode(FIRST_SYLLABLE + (lead * VOWELS + vowel) * TRAILS);
  const isOpen = isBelow(syllable, LEADS * VOWELS * TRAILS) && syllable % TRAILS === 0;
  if (isOpen && trail > 0 && trail < TRAILS) return String.fromCharCode(FIRST_SYLLABLE + syllable + trail);
  return factsOf(second)[COMPOSITES]?.[first];
}

/** @type {(text: string, kind: number) => string[]} */
function decompose(text, kind) {
  /** @type {[string[], string[]]} */
  const [parts, marks] = [[], []];
  const addMarks = () => {
    for (const mark of marks.splice(0).sort((one, other) => combiningClass(one) - combiningClass(other))) parts.push(mark);
  };
  for (const character of text) {
    for (const part of factsOf(character)[kind] || partsOfSyllable(character)) {
      if (combiningClass(part) > 0) marks.push(part);
      else {
        if (marks.length > 0) addMarks();
        parts.push(part);
      }
    }
  }
  addMarks();
  return parts;
}

/** @param {string[]} parts */
function compose(parts) {
  /** @type {string[]} */
  const composed = [];
  let [base, lastClass] = [-1, 0];
  for (const part of parts) {
    const ownClass = combiningClass(part);
    const reachesBase = base >= 0 && (base === composed.length - 1 || lastClass < ownClass);
    const joined = reachesBase && composite(composed[base], part);
    if (joined) composed[base] = joined;
    else {
      if (ownClass === 0) base = composed.length;
      lastClass = ownClass;
      composed.push(part);
    }
  }
  return composed;
}
