// The order of `localeCompare`: by letters first, then by accents, then by case.

import RANKS from "generated:collation";

const RANK_DIGITS = 4;
/** Letters that sort as two. */
const PAIRS = { ß: "ss", æ: "ae", œ: "oe", ẞ: "SS", Æ: "AE", Œ: "OE" };
/** The common accents, in the order that they sort in. */
const ACCENTS = "\u0301\u0300\u0306\u0302\u030c\u030a\u0308\u030b\u0303\u0307\u0338\u0327\u0328\u0304";

export function compare(one, other, { numeric = false, sensitivity = "variant" }) {
  if (one === other) return 0;
  const [left, right] = [keysOf(one, numeric), keysOf(other, numeric)];
  const levels = { base: ["letters"], accent: ["letters", "accents"], case: ["letters", "cases"], variant: ["letters", "accents", "cases"] };
  for (const level of levels[sensitivity]) {
    const order = compareLists(left[level], right[level]);
    if (order !== 0) return order;
  }
  return 0;
}

function compareLists(left, right) {
  const at = left.findIndex((value, index) => value !== right[index]);
  return Math.sign(at < 0 || at === right.length ? left.length - right.length : left[at] - right[at]);
}

/** See build/unicode.js. The characters beyond its table are ideographs, and come last. */
function rankOf(code) {
  const digits = RANKS.slice(code * RANK_DIGITS, (code + 1) * RANK_DIGITS);
  return digits ? parseInt(digits, 36) : code;
}

function keysOf(text, numeric) {
  const keys = { letters: [], accents: [], cases: [] };
  const spelled = text.normalize("NFKD").replace(/[ßæœ]|ẞ|Æ|Œ/g, (pair) => `${PAIRS[pair]}\u036f`);
  for (const unit of spelled.match(numeric ? /\d+|[^]/gu : /[^]/gu) ?? []) {
    const code = unit.codePointAt(0);
    if (code >= 0x300 && code <= 0x36f) keys.accents.push(ACCENTS.indexOf(unit) + 1 || code);
    else if (rankOf(code) !== 0) {
      const digits = numeric && /\d/.test(unit) && unit.replace(/^0+(?=.)/, "");
      if (digits) keys.letters.push(rankOf(0x30), digits.length, ...[...digits].map(Number));
      else keys.letters.push(rankOf(code));
      keys.accents.push(0);
      keys.cases.push(Number(unit !== unit.toLowerCase()));
    }
  }
  return keys;
}
