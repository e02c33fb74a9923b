// The Unicode tables that the engine was built without, in forms that are searched as text.

import { createRequire } from "node:module";

import propertyAliases from "unicode-property-aliases-ecmascript";
import valueAliases from "unicode-property-value-aliases-ecmascript";

const require = createRequire(import.meta.url);

/**
 * For guest/regexp.js. A line lists the ways to name a property, each between spaces. After a tab
 * comes the inside of a character class that matches it, with every character escaped.
 */
export function unicodeProperties() {
  const namesOf = (name, aliases) => new Set([name, ...[...aliases].filter(([, full]) => full === name).map(([alias]) => alias)]);
  const escape = (text) => [...text].map((character) => `\\u{${character.codePointAt(0).toString(16)}}`).join("");
  const lines = [];
  for (const [group, values] of require("regenerate-unicode-properties")) {
    const prefixes = valueAliases.has(group) ? [...namesOf(group, propertyAliases)].map((name) => `${name}=`) : [];
    if (!group.startsWith("Script")) prefixes.push("");
    for (const value of values) {
      const { characters, strings } = require(`regenerate-unicode-properties/${group}/${value}.js`);
      const names = [...namesOf(value, valueAliases.get(group) ?? propertyAliases)];
      const sequences = strings?.length ? `\\q{${strings.map(escape).join("|")}}` : "";
      lines.push(` ${prefixes.flatMap((prefix) => names.map((name) => prefix + name)).join(" ")} \t${ranges(characters.data)}${sequences}`);
    }
  }
  return `${lines.join("\n")}\n`;
}

/** `bounds` has each range's first character and the one after its last. */
function ranges(bounds) {
  const point = (code) => `\\u{${code.toString(16)}}`;
  return bounds.map((code, at) => (at % 2 === 0 ? point(code) : code - 1 === bounds[at - 1] ? "" : `-${point(code - 1)}`)).join("");
}

/**
 * For guest/collation.js: the place of each character below U+20000 in the root locale's alphabet,
 * as four digits in base 36. Characters that differ only in accent or case have the same place,
 * and those that sorting ignores have 0.
 */
export function collationRanks() {
  const { compare } = new Intl.Collator("en", { sensitivity: "base" });
  const characters = Array.from({ length: 0x20000 }, (_, code) => String.fromCodePoint(code));
  const ranks = [];
  let [previous, rank] = ["", 0];
  for (const character of characters.sort(compare)) {
    if (compare(previous, character) !== 0) rank++;
    ranks[character.codePointAt(0)] = rank.toString(36).padStart(4, "0");
    previous = character;
  }
  return ranks.join("");
}
