// The weights by which the root locale sorts, for guest/text/collation.js.
//
// ICU does not show them, so they are found by asking Node's collators. A unit is a character, or a few that sort
// as one. Most have one letter or one accent, and their weights are their ranks. Each of the others sorts like some
// string of those, as "ﬁ" does like "fi", and a binary search finds that string one place at a time.

import { ASSIGNED, table } from "./unicode.js";

/** @typedef {(one: string, other: string) => number} Compare */
/** @typedef {[letters: number[], accents: number[], cases: number[], variants: number[]]} Weights */

const [byLetter, byAccent, byCase, byVariant] = /** @type {const} */ (["base", "accent", "case", "variant"]).map(
  (sensitivity) => new Intl.Collator("en", { sensitivity }).compare,
);

/** It has no weight, and keeps its neighbours from sorting as one. */
const APART = "\u034f";
const AFTER_EVERY_LETTER = "\uffff";
/** No character stands for more. */
const MOST_PLACES = 18;

/** @param {string[]} parts */
const spelled = (parts) => parts.join(APART);

/** The runs of equals in a sorted list. @type {(sorted: string[], compare: Compare) => string[][]} */
function runsOf(sorted, compare) {
  /** @type {string[][]} */
  const runs = [];
  sorted.forEach((unit, at) => (at > 0 && compare(sorted[at - 1], unit) === 0 ? runs.at(-1).push(unit) : runs.push([unit])));
  return runs;
}

/** The index of the last choice that `isLow`, or -1. @type {(choices: string[], isLow: (choice: string) => boolean) => number} */
function lastLow(choices, isLow) {
  let [low, high] = [-1, choices.length];
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if (isLow(choices[middle])) low = middle;
    else high = middle;
  }
  return low;
}

/** What sorts otherwise than its parts do: some decompositions, vowels that are written before their consonants, and Catalan's "l·". */
function contractions() {
  const decomposed = ASSIGNED.flatMap((it) => [it.normalize("NFD"), it.normalize("NFKD")].filter((parts) => parts !== it && [...parts].length <= 3));
  const vowels = ASSIGNED.filter((it) => /\p{Logical_Order_Exception}/u.test(it));
  const reordered = vowels.flatMap((vowel) => Array.from({ length: 0x80 }, (_, at) => vowel + String.fromCharCode((vowel.charCodeAt(0) & ~0x7f) + at)));
  /** @type {(parts: string[]) => boolean} */
  const isOne = (parts) => parts.slice(1).every((_, at) => byVariant(parts.join(""), parts.toSpliced(at + 1, 0, APART).join("")) !== 0);
  return [...new Set([...decomposed, ...reordered])].filter((it) => it.normalize("NFD") === it && [...it].length > 1 && isOne([...it]));
}

class Alphabet {
  /** The plainest form of each letter, in order. @type {string[]} */
  #letters = [];
  /** Of each of those, from 1. @type {Map<string, number>} */
  #ranks;
  /** One mark for each accent, in order. @type {string[]} */
  #accents = [];
  /** Of each of those, the forms that differ only as variants, in order. @type {Map<string, string[]>} */
  #variants = new Map();

  /** @param {string[][]} groups The units in order, grouped by their letters. The first have none. */
  constructor([marks, ...groups]) {
    for (const forms of runsOf(marks, byAccent).slice(1)) this.#add(this.#accents, forms, byAccent);
    for (const group of groups) this.#add(this.#letters, runsOf(group, byAccent)[0], byLetter);
    this.#ranks = new Map(this.#letters.map((letter, at) => [letter, at + 1]));
  }

  /** Unless it begins with the one before, and so is no single letter or accent. @type {(list: string[], forms: string[], compare: Compare) => void} */
  #add(list, forms, compare) {
    const [plain] = forms;
    const longest = compare === byLetter ? AFTER_EVERY_LETTER : "\u20e3".repeat(2);
    if (list.length > 0 && compare(plain, spelled([list.at(-1), longest])) < 0) return;
    list.push(plain);
    this.#variants.set(plain, runsOf(forms, byVariant).map(([form]) => form));
  }

  /** @type {(unit: string) => { letters: string[], ranks: number[] }} */
  lettersOf(unit) {
    /** @type {[string[], number[]]} */
    const [letters, ranks] = [[], []];
    while (byLetter(spelled(letters), unit) !== 0 && letters.length < MOST_PLACES) {
      const at = lastLow(this.#letters, (letter) => byLetter(spelled([...letters, letter]), unit) <= 0);
      if (at < 0) break;
      letters.push(this.#letters[at]);
      ranks.push(at + 1);
    }
    return { letters, ranks };
  }

  /**
   * A letter's own weight is 0. Some accents exist only inside a letter, as in "ß". One of those gets the weight
   * of the accent before it, and `extra`.
   * @type {(unit: string, letters: string[], extra: number) => { parts: string[], ranks: number[], isExact: boolean }}
   */
  accentsOf(unit, letters, extra) {
    /** @type {[string[], number[]]} */
    const [parts, ranks] = [[], []];
    for (let place = Math.min(1, letters.length); place <= letters.length; place++) {
      if (place > 0) {
        parts.push(letters[place - 1]);
        ranks.push(0);
      }
      const rest = letters.slice(place);
      for (let at; (at = lastLow(this.#accents, (mark) => byAccent(spelled([...parts, mark, ...rest]), unit) <= 0)) >= 0; ) {
        const highest = this.#accents.at(-1);
        const isBetween = byAccent(spelled([...parts, this.#accents[at], highest, highest, ...rest]), unit) < 0;
        parts.push(this.#accents[at]);
        ranks.push(at + 1 + (isBetween ? extra : 0));
        if (isBetween) return { parts: [...parts, ...rest], ranks: [...ranks, ...rest.map(() => 0)], isExact: false };
      }
    }
    return { parts, ranks, isExact: true };
  }

  /** The rank of the form in each place, among those that `compare` tells apart. @type {(unit: string, parts: string[], compare: Compare, extra: number) => number[]} */
  formsOf(unit, parts, compare, extra) {
    const chosen = [...parts];
    let isDecided = false;
    return parts.map((part, place) => {
      const forms = runsOf(this.#variants.get(part).toSorted(compare), compare).map(([form]) => form);
      const rank = Math.max(0, lastLow(forms, (form) => compare(spelled(chosen.with(place, form)), unit) <= 0));
      chosen[place] = forms[rank];
      const highest = chosen.map((it, at) => (at > place ? this.#variants.get(parts[at]).at(-1) : it));
      const isBetween = !isDecided && compare(spelled(highest), unit) < 0;
      isDecided ||= isBetween;
      return rank + (isBetween ? extra : 0);
    });
  }

  /** @param {string[]} group Units with the same letters, in order. @returns {Generator<[string, Weights | number]>} */
  *weigh(group) {
    const plainRank = this.#ranks.get(group[0]);
    if (plainRank) yield [group[0], plainRank];
    if (plainRank && group.length === 1) return;
    const { letters, ranks } = this.lettersOf(group[0]);
    const fraction = (/** @type {number} */ at, /** @type {unknown[]} */ list) => Number(((at + 1) / (list.length + 1)).toFixed(3));
    const byAccents = runsOf(group, byAccent);
    for (const [accentRank, forms] of byAccents.entries()) {
      const accents = this.accentsOf(forms[0], letters, fraction(accentRank, byAccents));
      const variants = runsOf(forms, byVariant);
      for (const [rank, units] of variants.entries()) {
        const inPlaces = accents.isExact ? this.formsOf(units[0], accents.parts, byVariant, fraction(rank, variants)) : accents.parts.map(() => rank);
        for (const unit of units) if (!plainRank || unit !== group[0]) yield [unit, [ranks, accents.ranks, this.#casesOf(unit, letters), inPlaces]];
      }
    }
  }

  /** The plain form has 0, though in some scripts it counts as a capital. @type {(unit: string, letters: string[]) => number[]} */
  #casesOf(unit, letters) {
    const plain = this.formsOf(spelled(letters), letters, byCase, 1);
    return this.formsOf(unit, letters, byCase, 1).map((rank, place) => rank - plain[place]);
  }
}

/**
 * A line of JSON with the contractions' weights, and a table of the characters'. For a plain letter, which most are,
 * an entry is only its rank.
 */
export function collationWeights() {
  const joined = new Set(contractions());
  const units = [...ASSIGNED.filter((it) => it.normalize("NFD") === it), ...joined];
  const groups = runsOf(units.sort(byVariant), byLetter);
  const alphabet = new Alphabet(groups);
  const all = groups.flatMap((group) => [...alphabet.weigh(group)]);
  const characters = all.filter(([unit]) => !joined.has(unit));
  return `${JSON.stringify(Object.fromEntries(all.filter(([unit]) => joined.has(unit))))}\n${table(characters)}`;
}
