// Backreferences that ignore case. The engine compares those by an old table of its own, which no rewriting of a pattern reaches.
//
// So such a pattern is matched against a copy of the text, in which each letter that the engine would miss is replaced by
// the first of its equals. Equal letters have one length, and patterns.js gives every class all its members' equals, so the places are the same.

import { visitRegExpAST } from "@eslint-community/regexpp";

import { CASED, equalsOf } from "./case.js";

/** @typedef {any} Node Of regexpp's tree. */

/** @type {Map<boolean, string>} */
const missed = new Map();

/** The letters that the engine does not equate with all their equals. @type {(isUnicode: boolean, Engine: RegExpConstructor) => string} */
function missedLetters(isUnicode, Engine) {
  if (!missed.has(isUnicode)) {
    const pair = new Engine("^(.)\\1$", isUnicode ? "iu" : "i");
    const isMissed = (/** @type {string} */ letter) => {
      const [first] = equalsOf(letter, isUnicode);
      return letter !== first && !(pair.test(letter + first) && pair.test(first + letter));
    };
    missed.set(isUnicode, [...CASED].filter(isMissed).join(""));
  }
  return missed.get(isUnicode);
}

/**
 * Returns an `exec` for the pattern, or nothing if the engine's own is right, as it is for `(\w+)` or `(['"])`.
 * @param {Node} pattern
 * @param {globalThis.RegExp} model The pattern as the engine has it.
 * @param {(node: Node) => string} spell
 * @param {RegExpConstructor} Engine
 * @returns {((this: globalThis.RegExp, text: unknown) => RegExpExecArray | null) | undefined}
 */
export function execFor(pattern, model, spell, Engine) {
  const mode = model.flags.replace(/[^uv]/g, "");
  /** @type {Node[]} */
  const groups = [];
  let mixesModes = false;
  visitRegExpAST(pattern, {
    onBackreferenceEnter: (/** @type {Node} */ node) => groups.push(...[node.resolved].flat()),
    onModifierFlagsEnter: (/** @type {Node} */ node) => (mixesModes ||= node.ignoreCase),
  });
  if (groups.length === 0 || !(model.ignoreCase || mixesModes)) return undefined;

  const letters = missedLetters(mode !== "", Engine);
  let mayHaveOne = false;
  const tryOut = (/** @type {Node} */ node) => (mayHaveOne ||= !/Class|String/.test(node.parent.type) && new Engine(spell(node), `i${mode}`).test(letters));
  const leaves = { onCharacterEnter: tryOut, onCharacterSetEnter: tryOut, onCharacterClassEnter: tryOut, onExpressionCharacterClassEnter: tryOut };
  for (const group of groups) visitRegExpAST(group, leaves);
  if (!mayHaveOne) return undefined;

  const anyMissed = new Engine(`[${letters}]`, "gu");
  let [lastText, lastFolded] = ["", ""];
  return function exec(value) {
    const text = `${value}`;
    if (text !== lastText) [lastText, lastFolded] = [text, text.replace(anyMissed, (letter) => [...equalsOf(letter, mode !== "")][0])];
    if (lastFolded === text) return Engine.prototype.exec.call(this, text);
    if (mixesModes) throw new RangeError(`on Driftwood, a pattern with a backreference and (?i:…) or (?-i:…) cannot compare "${text.match(anyMissed)[0]}"; use the flag i alone`);
    const twin = Object.assign(new Engine(model, this.hasIndices ? this.flags : `d${this.flags}`), { lastIndex: this.lastIndex });
    const found = twin.exec(lastFolded);
    this.lastIndex = twin.lastIndex;
    return found && inOriginal(found, text, this.hasIndices);
  };
}

/** @type {(found: RegExpExecArray, text: string, keepsIndices: boolean) => RegExpExecArray} */
function inOriginal(found, text, keepsIndices) {
  found.indices.forEach((span, at) => (found[at] = span && text.slice(...span)));
  for (const [name, span] of Object.entries(found.indices.groups ?? {})) found.groups[name] = span && text.slice(...span);
  if (!keepsIndices) delete found.indices;
  return Object.assign(found, { input: text });
}
