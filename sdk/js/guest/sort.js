// Has `sort` and `toSorted` put the question that Node.js puts.
//
// V8 asks whether the later of two items is less, and the engine whether the earlier is greater. The answers differ
// for a comparator that never returns 0, as `(a, b) => (a < b ? -1 : 1)`, or that never returns more.

/** @typedef {(one: any, other: any) => number} Comparator */

/** The engine runs these without calling them, and both questions have the same answer. */
const SUBTRACTION = /^\((\w+),(\w+)\)=>(\1-\2|\2-\1)$/;
/** Below this length, to look for one takes longer than it saves. */
const LONG_ARRAY = 16;

const { toString } = Function.prototype;

/** @type {(items: any, compare: Comparator) => Comparator} */
function turnedRound(items, compare) {
  if (typeof compare !== "function" || (Array.isArray(items) && items.length > LONG_ARRAY && SUBTRACTION.test(toString.call(compare)))) return compare;
  return (earlier, later) => -compare(later, earlier);
}

const { sort: engineSort, toSorted: engineToSorted } = Array.prototype;

Object.assign(Array.prototype, {
  /** @param {Comparator} compare */
  sort(compare) {
    return engineSort.call(this, turnedRound(this, compare));
  },
  /** @param {Comparator} compare */
  toSorted(compare) {
    return engineToSorted.call(this, turnedRound(this, compare));
  },
});
