// Rewrites a regular expression so that it needs none of Unicode's tables, which the engine was built without.
//
// Each `\p{…}` becomes the characters that it stands for. Where case is ignored, each character and class also gets
// all that equal its members. The engine's own folding then adds nothing, whether it comes before a negation or after.

import { RegExpParser } from "@eslint-community/regexpp";
import PROPERTIES from "generated:properties";

import { execFor } from "./backreferences.js";
import { CASED, equalsOf } from "./case.js";

/** @typedef {any} Node Of regexpp's tree. */

const RANGE = /\\u\{(\w+)\}(?:-\\u\{(\w+)\})?/g;
/** `\w` where both Unicode and case apply. It has the long s and the kelvin sign. */
const WORD = String.raw`\u{30}-\u{39}\u{41}-\u{5a}\u{5f}\u{61}-\u{7a}\u{17f}\u{212a}`;
const MAX_SPELLINGS = 4096;

/** @type {(source: string, flags: string, Engine: RegExpConstructor) => { model: RegExp, isChanged: boolean, exec?: Function }} */
export function spellOut(source, flags, Engine) {
  const mode = { unicode: flags.includes("u"), unicodeSets: flags.includes("v") };
  const pattern = new RegExpParser().parsePattern(source, 0, source.length, mode);
  const speller = new Speller(flags.replace(/[^uv]/g, ""), Engine);
  const spelled = speller.spell(pattern, flags.includes("i"));
  const model = new Engine(spelled, flags);
  return { model, isChanged: spelled !== source, exec: execFor(pattern, model, (node) => speller.spell(node, true), Engine) };
}

class Speller {
  /** @type {string} */
  #mode;
  /** @type {RegExpConstructor} */
  #Engine;

  /** @param {string} mode "u", "v" or neither. @param {RegExpConstructor} Engine */
  constructor(mode, Engine) {
    [this.#mode, this.#Engine] = [mode, Engine];
  }

  /** @type {(node: Node, ignoresCase: boolean) => string} */
  spell(node, ignoresCase) {
    const text = this.#spellInside(node, ignoresCase);
    // While it ignores case, the engine matches no string of a set that has a character beyond U+FFFF.
    const isWholeSet = /^(CharacterSet|CharacterClass|ExpressionCharacterClass)$/.test(node.type) && !node.parent.type.includes("Class");
    return ignoresCase && isWholeSet && text.includes("\\q{") ? `(?-i:${text})` : text;
  }

  /** @type {(node: Node, ignoresCase: boolean) => string} */
  #spellInside(node, ignoresCase) {
    const widensWords = ignoresCase && this.#mode !== "";
    switch (node.type) {
      case "Group":
        return this.#withParts(node, node.modifiers?.add.ignoreCase || (ignoresCase && !node.modifiers?.remove?.ignoreCase));
      case "Assertion":
        return node.kind === "word" && widensWords ? boundary(node.negate) : this.#withParts(node, ignoresCase);
      case "Character":
        return ignoresCase ? this.#character(node) : node.raw;
      case "CharacterSet":
        return node.kind === "property" || (node.kind === "word" && widensWords) ? this.#set(node, ignoresCase) : node.raw;
      case "CharacterClassRange":
        return ignoresCase ? `[${this.#closed(node.raw)}]` : node.raw;
      case "CharacterClass":
        return this.#mode === "v" ? this.#withParts(node, ignoresCase) : this.#flatClass(node, ignoresCase);
      case "StringAlternative":
        return ignoresCase ? this.#spellings(node).join("|") : node.raw;
      default:
        return this.#withParts(node, ignoresCase);
    }
  }

  /** Its text, with each part spelled out. @type {(node: Node, ignoresCase: boolean) => string} */
  #withParts(node, ignoresCase) {
    const parts = node.alternatives ?? node.elements ?? [node.element, node.expression, node.left, node.right].filter(Boolean);
    let [text, at] = ["", 0];
    for (const part of parts) {
      text += node.raw.slice(at, part.start - node.start) + this.spell(part, ignoresCase);
      at = part.end - node.start;
    }
    return text + node.raw.slice(at);
  }

  /** @param {number} code */
  #escape(code) {
    return this.#mode ? `\\u{${code.toString(16)}}` : `\\u${code.toString(16).padStart(4, "0")}`;
  }

  /** @param {Iterable<string>} characters */
  #escapeAll(characters) {
    return Array.from(characters, (character) => this.#escape(character.codePointAt(0))).join("");
  }

  /** @param {Node} node */
  #character({ value, raw, parent }) {
    const equals = equalsOf(String.fromCodePoint(value), this.#mode !== "");
    // The engine knows ASCII's pairs, but applies them only after a class's negation and set operations.
    const isKnown = equals.length === 1 || (equals.length === 2 && value < 0x80 && !parent.type.includes("Class"));
    return isKnown ? raw : `[${this.#escapeAll(equals)}]`;
  }

  /** The inside of a class, with all that equal its members. @param {string} inside */
  #closed(inside) {
    const members = new Set(CASED.match(new this.#Engine(`[${inside}]`, `g${this.#mode}`)));
    const others = new Set();
    for (const member of members) for (const equal of equalsOf(member, this.#mode !== "")) if (!members.has(equal)) others.add(equal);
    return inside + this.#escapeAll(others);
  }

  /** With `v` a set is folded and then negated. With `u` it is the other way round. @type {(node: Node, ignoresCase: boolean) => string} */
  #set(node, ignoresCase) {
    const negatesLast = node.negate && (this.#mode === "v" || !ignoresCase);
    const inside = this.#member({ ...node, negate: node.negate && !negatesLast }, ignoresCase);
    return `[${negatesLast ? "^" : ""}${ignoresCase && !node.strings ? this.#closed(inside) : inside}]`;
  }

  /** A class of the kind that cannot have another inside. @type {(node: Node, ignoresCase: boolean) => string} */
  #flatClass({ elements, negate }, ignoresCase) {
    const inside = elements.map((/** @type {Node} */ element) => this.#member(element, ignoresCase)).join("");
    return `[${negate ? "^" : ""}${ignoresCase ? this.#closed(inside) : inside}]`;
  }

  /** @type {(node: Node, ignoresCase: boolean) => string} */
  #member(node, ignoresCase) {
    if (node.type === "Character") return this.#escape(node.value);
    if (node.type === "CharacterClassRange") return `${this.#escape(node.min.value)}-${this.#escape(node.max.value)}`;
    if (node.kind !== "property" && !(node.kind === "word" && ignoresCase && this.#mode)) return node.raw;
    const ranges = node.kind === "word" ? WORD : lookUp(node.raw.slice("\\p{".length, -1));
    return node.negate ? complement(ranges) : ranges;
  }

  /** A string of `\q{…}`, in every mixture of cases. @param {Node} node */
  #spellings({ elements, raw }) {
    let spellings = [""];
    for (const { value } of elements) {
      const equals = [...equalsOf(String.fromCodePoint(value), true)];
      spellings = spellings.flatMap((start) => equals.map((equal) => start + this.#escapeAll(equal)));
      if (spellings.length > MAX_SPELLINGS) throw new SyntaxError(`\\q{${raw}} is too long to ignore its case on Driftwood; write it outside the class`);
    }
    return spellings;
  }
}

/** @param {boolean} isNegated */
function boundary(isNegated) {
  const [same, other] = isNegated ? ["=", "!"] : ["!", "="];
  return `(?:(?<=[${WORD}])(?${same}[${WORD}])|(?<![${WORD}])(?${other}[${WORD}]))`;
}

/** See `unicodeProperties` in build/unicode.js. @param {string} name */
function lookUp(name) {
  const at = PROPERTIES.indexOf(` ${name} `);
  if (at < 0) throw new SyntaxError(`invalid property name in regular expression: ${name}`);
  return PROPERTIES.slice(PROPERTIES.indexOf("\t", at) + 1, PROPERTIES.indexOf("\n", at));
}

/** @param {string} ranges */
function complement(ranges) {
  /** @type {(from: number, to: number) => string} */
  const range = (from, to) => (from > to ? "" : `\\u{${from.toString(16)}}-\\u{${to.toString(16)}}`);
  let next = 0;
  const gaps = ranges.replace(RANGE, (_, first, last = first) => {
    const gap = range(next, parseInt(first, 16) - 1);
    next = parseInt(last, 16) + 1;
    return gap;
  });
  return gaps + range(next, 0x10ffff);
}
