// The order of `localeCompare`: Unicode's collation algorithm (UTS #10), with the weights of the root locale.

import WEIGHTS from "generated:collation";

import { combiningClass, normalize } from "./normal-forms.js";
import { headingOf, openTable } from "./table.js";

/** @typedef {number | number[][]} Unit A plain letter's rank, or a list of weights for each level. */

/** See build/collation.js. */
const weightsOf = openTable(WEIGHTS);
const CONTRACTIONS = headingOf(WEIGHTS);
const BEGIN_CONTRACTIONS = new Set(Object.keys(CONTRACTIONS).map(([first]) => first));
const MOST_CONTRACTED = 3;

const [LETTERS, ACCENTS, CASES, VARIANTS] = [0, 1, 2, 3];
/** @type {Record<string, number[]>} */
const LEVELS = { base: [LETTERS], accent: [LETTERS, ACCENTS], case: [LETTERS, CASES], variant: [LETTERS, ACCENTS, VARIANTS] };

/** What is unassigned or private comes after every letter, by its code. Only U+FFFD and U+FFFF come later, and U+FFFE comes first. */
const UNASSIGNED = 1 << 20;
/** @type {Record<string, number>} */
const SPECIAL_RANKS = { "\ufffe": 0.5, "\ufffd": 4 * UNASSIGNED, "\uffff": 4 * UNASSIGNED + 1 };
const ZERO = weightsOf("0");

/** @type {(one: string, other: string, options: { numeric?: boolean, sensitivity?: string }) => number} */
export function compare(one, other, { numeric = false, sensitivity = "variant" }) {
  if (one === other) return 0;
  const [left, right] = [unitsOf(one, numeric), unitsOf(other, numeric)];
  for (const level of LEVELS[sensitivity]) {
    const order = compareLists(keyOf(left, level), keyOf(right, level));
    if (order !== 0) return order;
  }
  return 0;
}

/** @type {(left: number[], right: number[]) => number} */
function compareLists(left, right) {
  const at = left.findIndex((value, index) => value !== right[index]);
  return Math.sign(at < 0 || at === right.length ? left.length - right.length : left[at] - right[at]);
}

/** @type {(units: Unit[], level: number) => number[]} */
function keyOf(units, level) {
  const key = [];
  for (const unit of units) {
    if (typeof unit === "number") key.push(level === LETTERS ? unit : 0);
    else for (const weight of unit[level]) key.push(weight);
  }
  return key;
}

/** @type {(text: string, numeric: boolean) => Unit[]} */
function unitsOf(text, numeric) {
  const characters = [...normalize(text, "NFD")];
  const units = [];
  for (let at = 0; at < characters.length; at++) {
    const character = characters[at];
    const special = (numeric && takeNumber(characters, at)) || (BEGIN_CONTRACTIONS.has(character) && takeContraction(characters, at));
    units.push(special || SPECIAL_RANKS[character] || weightsOf(character) || UNASSIGNED + character.codePointAt(0));
  }
  return units;
}

/** Removes the other characters of the longest contraction that begins `at`, and returns its weights. @type {(characters: string[], at: number) => Unit | undefined} */
function takeContraction(characters, at) {
  let length = MOST_CONTRACTED;
  while (length > 1 && !(at + length <= characters.length && CONTRACTIONS[characters.slice(at, at + length).join("")])) length--;
  let unit = characters[at] + characters.splice(at + 1, length - 1).join("");
  // It may reach over marks of a lower class.
  for (let next = at + 1, passed = 0; next < characters.length && combiningClass(characters[next]) > 0; ) {
    const ownClass = combiningClass(characters[next]);
    if (ownClass > passed && CONTRACTIONS[unit + characters[next]]) unit += characters.splice(next, 1);
    else [next, passed] = [next + 1, ownClass];
  }
  return CONTRACTIONS[unit];
}

/** Likewise for a run of digits, which sorts before any other number and then by its value. @type {(characters: string[], at: number) => Unit | undefined} */
function takeNumber(characters, at) {
  const digits = [];
  for (let digit; (digit = characters[at + digits.length]) && (digit < "\x80" ? digit >= "0" && digit <= "9" : /\p{Nd}/u.test(digit)); ) {
    digits.push(keyOf([weightsOf(digit)], LETTERS)[0]);
  }
  if (digits.length === 0) return undefined;
  characters.splice(at + 1, digits.length - 1);
  while (digits.length > 1 && digits[0] === ZERO) digits.shift();
  return [[ZERO - 0.5, digits.length, ...digits], [0], [0], [0]];
}
