// Upper and lower case. The engine has no final sigma, and its tables may be of another version of Unicode.

import CASED from "generated:cased";
import CASES from "generated:cases";

import { openTable } from "./table.js";

export { CASED };

/** See `cases` in build/unicode.js. */
const factsOf = openTable(CASES);
const [LOWER, UPPER, EQUALS, UNICODE_EQUALS] = [0, 1, 2, 3];

/** All that a character matches in a pattern that ignores case, itself included. @type {(character: string, isUnicode: boolean) => string} */
export const equalsOf = (character, isUnicode) => factsOf(character)[isUnicode ? UNICODE_EQUALS : EQUALS] ?? character;

/** @type {(text: string, at: number) => string} */
function sigmaAt(text, at) {
  const final = /(?<=(?!\p{Case_Ignorable})\p{Cased}\p{Case_Ignorable}*)Σ(?!\p{Case_Ignorable}*(?!\p{Case_Ignorable})\p{Cased})/uy;
  final.lastIndex = at;
  return final.test(text) ? "ς" : "σ";
}

/**
 * Replaces the characters that the engine has wrong before it does the rest. They are found as the snapshot is taken.
 * @type {(name: "toLowerCase" | "toUpperCase", column: number, conditional: string) => void}
 */
function correct(name, column, conditional) {
  const engines = Function.prototype.call.bind(String.prototype[name]);
  const table = openTable(CASES);
  const wrong = `[${conditional}${[...CASED].filter((character) => engines(character) !== table(character)[column]).join("")}]`;
  const [anyWrong, eachWrong] = [new RegExp(wrong, "u"), new RegExp(wrong, "gu")];
  /** @type {(character: string, at: number, text: string) => string} */
  const right = (character, at, text) => (character === conditional ? sigmaAt(text, at) : factsOf(character)[column]);
  const methods = {
    [name]() {
      const text = typeof this === "string" ? this : String.prototype.concat.call(this);
      return engines(anyWrong.test(text) ? text.replace(eachWrong, right) : text);
    },
  };
  String.prototype[name] = methods[name];
}

correct("toLowerCase", LOWER, "Σ");
correct("toUpperCase", UPPER, "");
