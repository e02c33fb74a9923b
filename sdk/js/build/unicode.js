// The Unicode tables that the engine was built without. All come from the ICU of the Node.js that runs
// the build, so they are of one version of Unicode, and agree with what the project does in that Node.js.

import { createRequire } from "node:module";

import propertyAliases from "unicode-property-aliases-ecmascript";
import valueAliases from "unicode-property-value-aliases-ecmascript";

import { PAGE_SIZE } from "../guest/text/table.js";

const require = createRequire(import.meta.url);

const hex = (code) => `\\u{${code.toString(16)}}`;
const escaped = (text) => [...text].map((character) => hex(character.codePointAt(0))).join("");
const span = (first, last) => Array.from({ length: last - first + 1 }, (_, at) => String.fromCodePoint(first + at)).join("");

/** Every code point in order, in two parts, so that no two surrogates make a pair. */
const EVERYTHING = [span(0, 0xdbff), span(0xdc00, 0x10ffff)];

/** Without those for private use, about which Unicode says nothing. */
export const ASSIGNED = EVERYTHING.flatMap((text) => text.match(/[^\p{Cn}\p{Co}\p{Cs}]/gu));

/**
 * For guest/text/table.js: a line for each page that has entries, with its number and then its entries as JSON.
 * An entry that is a number is unlike any other, and is written as its distance from the number before it.
 */
export function table(entries) {
  const pages = new Map();
  for (const [character, value] of entries) {
    const code = character.codePointAt(0);
    const number = Math.floor(code / PAGE_SIZE);
    if (!pages.has(number)) pages.set(number, []);
    pages.get(number)[code % PAGE_SIZE] = value;
  }
  // The engine keeps a text in half the room if it is all ASCII.
  const ascii = (json) => json.replace(/[^ -~]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return [...pages].map(([number, page]) => `${number} ${ascii(JSON.stringify(withDistances(page)))}\n`).join("");
}

function withDistances(page) {
  let last = 0;
  return Array.from(page, (value) => (typeof value === "number" ? -last + (last = value) : (value ?? 0)));
}

/** The inside of a character class, from the first and last code points of ascending runs. */
function ranges(runs) {
  const merged = [];
  for (const [first, last] of runs) {
    if (merged.at(-1)?.[1] === first - 1) merged.at(-1)[1] = last;
    else merged.push([first, last]);
  }
  return merged.map(([first, last]) => (first === last ? hex(first) : `${hex(first)}-${hex(last)}`)).join("");
}

/**
 * For guest/text/properties.js. A line lists the ways to name a property, each between spaces. After a tab
 * comes the inside of a character class that matches it, with every character escaped.
 */
export function unicodeProperties() {
  const namesOf = (name, aliases) => new Set([name, ...[...aliases].filter(([, full]) => full === name).map(([alias]) => alias)]);
  const lines = [];
  for (const [group, values] of require("regenerate-unicode-properties")) {
    const prefixes = valueAliases.has(group) ? [...namesOf(group, propertyAliases)].map((name) => `${name}=`) : [];
    if (!group.startsWith("Script")) prefixes.push("");
    for (const value of values) {
      const property = `\\p{${prefixes[0]}${value}}`;
      if (!isValid(property)) continue;
      const names = [...namesOf(value, valueAliases.get(group) ?? propertyAliases)];
      const { characters, strings = [] } = require(`regenerate-unicode-properties/${group}/${value}.js`);
      const isMember = RegExp.prototype.test.bind(new RegExp(`^${property}$`, "v"));
      const sequences = strings.filter(isMember).map(escaped).join("|");
      const runs = strings.length > 0 ? singly(characters.toArray().map((code) => String.fromCodePoint(code)).filter(isMember)) : runsOf(property);
      lines.push(` ${prefixes.flatMap((prefix) => names.map((name) => prefix + name)).join(" ")} \t${ranges(runs)}${sequences && `\\q{${sequences}}`}`);
    }
  }
  return `${lines.join("\n")}\n`;
}

/**
 * Most of Unicode is long stretches that are unassigned, private or ideographs. A property is of all of one or of
 * none, but for the places that are kept for pictures and for invisible characters. So only the rest is searched.
 */
const ALIKE = /((?:(?![\p{Extended_Pictographic}\p{Default_Ignorable_Code_Point}\p{Noncharacter_Code_Point}])\p{Cn}){1024,4096}|\p{Co}{1024,4096}|\p{Unified_Ideograph}{1024,4096})/u;
const STRETCHES = EVERYTHING.flatMap((text) => text.split(ALIKE).map((part, at) => ({ part, isAlike: at % 2 === 1 })));

function runsOf(property) {
  const [first, each] = [new RegExp(`^${property}`, "u"), new RegExp(`${property}{1,4096}`, "gu")];
  return STRETCHES.flatMap(({ part, isAlike }) => (isAlike ? (first.test(part) ? [part] : []) : (part.match(each) ?? []))).map(boundsOf);
}

const boundsOf = (run) => [run.codePointAt(0), [...run.slice(-2)].at(-1).codePointAt(0)];
const singly = (characters) => characters.map(boundsOf);

function isValid(pattern) {
  try {
    return Boolean(new RegExp(pattern, "v"));
  } catch {
    return false;
  }
}

const CASED = ASSIGNED.filter((character) => /[\p{Changes_When_Casemapped}\p{Changes_When_Casefolded}]/u.test(character));

/** For guest/text/case.js. Each entry has the lower case, the upper case, and all that the character matches under `i` and under `iu`. */
export function cases() {
  const all = CASED.join("");
  const equals = (pattern, flags) => all.match(new RegExp(pattern, flags)).join("");
  const facts = (it) => [it.toLowerCase(), it.toUpperCase(), it.length > 1 ? it : equals(it, "gi"), equals(it, "giu")];
  return table(CASED.map((character) => [character, facts(character)]));
}

export const casedCharacters = () => CASED.join("");

/** Canonical reordering puts a mark with a lower combining class first, and moves nothing whose class is 0. */
const follows = (one, other) => (one + other).normalize("NFD") !== one + other;

/** The rank of each combining class but 0, by character. */
function combiningClasses() {
  const [LOWEST, HIGHEST] = ["\u0334", "\u0345"];
  const marks = ASSIGNED.filter((it) => it.normalize("NFD") === it && (follows(it, LOWEST) || follows(HIGHEST, it)));
  marks.sort((one, other) => follows(one, other) - follows(other, one));
  let rank = 1;
  return new Map(marks.map((mark, at) => [mark, at > 0 && follows(mark, marks[at - 1]) ? ++rank : rank]));
}

const isSyllable = (character) => character >= "\uac00" && character <= "\ud7a3";

/**
 * For guest/text/normal-forms.js: for each form the class of the characters that it may change, or join to the one before.
 * Then a table, whose entries have the combining class, the two decompositions, and what it makes with each that it can follow.
 */
export function normalForms() {
  const classes = combiningClasses();
  const composites = new Map();
  const joiners = new Set(classes.keys());
  for (const character of ASSIGNED.filter((it) => it.normalize("NFD") !== it && it.normalize("NFC") === it)) {
    const parts = [...character.normalize("NFD")];
    for (const part of parts.slice(1)) joiners.add(part);
    if (isSyllable(character)) continue;
    const last = parts.pop();
    composites.set(last, { ...composites.get(last), [parts.join("").normalize("NFC")]: character });
  }
  const changed = (character, form) => (character.normalize(form) === character || isSyllable(character) ? 0 : character.normalize(form));
  const facts = (it) => [classes.get(it) ?? 0, changed(it, "NFD"), changed(it, "NFKD"), composites.get(it) ?? 0];
  const isUnsettled = (form) => (it) => it.normalize(form) !== it || (form.endsWith("C") ? joiners.has([...it.normalize("NFD")][0]) : classes.has(it));
  const unsettled = Object.fromEntries(["NFC", "NFD", "NFKC", "NFKD"].map((form) => [form, ranges(singly(ASSIGNED.filter(isUnsettled(form))))]));
  return `${JSON.stringify(unsettled)}\n${table(ASSIGNED.map((it) => [it, facts(it)]).filter(([, entry]) => entry.some(Boolean)))}`;
}
