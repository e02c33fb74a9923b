// Regular expressions with `\p{…}`, for which the engine has no tables. Each such escape becomes the
// list of characters that it stands for. The build sends every use of `RegExp` here.

import PROPERTIES from "generated:properties";

const MAX_REMEMBERED = 64;
const TOKEN = /\\([pP])\{([\w=]+)\}|\\[^]|[[\]]/g;
const RANGE = /\\u\{(\w+)\}(?:-\\u\{(\w+)\})?/g;

/** A literal inside a function is made anew by each call. */
const remembered = new Map();

const EngineRegExp = RegExp;

__driftwood.RegExp = function (pattern, flags) {
  const isRegExp = pattern instanceof RegExp;
  const [source, allFlags] = isRegExp ? [pattern.source, flags ?? pattern.flags] : [pattern, flags];
  if (!/[uv]/.test(allFlags ?? "") || !/\\p\{/i.test(source)) return new EngineRegExp(pattern, flags);
  const key = `${allFlags}/${source}`;
  if (!remembered.has(key)) {
    if (remembered.size >= MAX_REMEMBERED) remembered.clear();
    remembered.set(key, new EngineRegExp(spellOut(String(source), allFlags.includes("v")), allFlags));
  }
  // Schemas for a model are made from `source`, which must not grow a thousandfold.
  return Object.defineProperty(new EngineRegExp(remembered.get(key)), "source", { value: String(source) });
};

function spellOut(source, classesNest) {
  let isInClass = false;
  return source.replace(TOKEN, (token, letter, name) => {
    if (token.length === 1) isInClass = token === "[";
    if (!letter) return token;
    const characters = lookUp(name);
    if (classesNest || !isInClass) return `[${letter === "P" ? "^" : ""}${characters}]`;
    return letter === "P" ? complement(characters) : characters;
  });
}

/** See build/unicode.js. */
function lookUp(name) {
  const at = PROPERTIES.indexOf(` ${name} `);
  if (at < 0) throw new SyntaxError(`invalid property name in regular expression: ${name}`);
  return PROPERTIES.slice(PROPERTIES.indexOf("\t", at) + 1, PROPERTIES.indexOf("\n", at));
}

function complement(characters) {
  const range = (from, to) => (from > to ? "" : `\\u{${from.toString(16)}}-\\u{${to.toString(16)}}`);
  let next = 0;
  const gaps = characters.replace(RANGE, (_, first, last = first) => {
    const gap = range(next, parseInt(first, 16) - 1);
    next = parseInt(last, 16) + 1;
    return gap;
  });
  return gaps + range(next, 0x10ffff);
}
