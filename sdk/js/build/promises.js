// Has the engine save a stack only for the promise of an async function.
//
// As it comes, it saves one and reads the clock whenever any promise is made or settled, for a debugger.
// But an error's frames from before an `await` come only from the promises of async functions. So its
// code is edited to set the option `asyncStackCaptureDebuggeeOnly`, except while it makes one of those.

import { assemble, leb128, readNumber, split } from "./snapshot.js";

const CODE_SECTION = 10;
const [LOCAL_GET, LOAD_BYTE, STORE_BYTE, CONSTANT, AND, OR] = [0x20, 0x2d, 0x3a, 0x41, 0x71, 0x72];

/** The code has no names. This is the call that makes the promise in `AsyncFunctionGeneratorObject::create`, and what follows it. */
const [CALL, NEXT] = [Buffer.from("200510fc38", "hex"), Buffer.from("2200450440200c2005410c6a36020c200528020c2100", "hex")];
const GET_CONTEXT = [LOCAL_GET, 5];
/** Where a `JSContext` has the option. */
const [OPTION_AT, OPTION_BIT] = [113, 2];

/** @type {(operator: number, operand: number) => Buffer} */
const changeOption = (operator, operand) =>
  Buffer.from([...GET_CONTEXT, ...GET_CONTEXT, LOAD_BYTE, 0, OPTION_AT, CONSTANT, operand & 0x7f, operator, STORE_BYTE, 0, OPTION_AT]);

/** @param {Buffer} engine */
export function saveFewerStacks(engine) {
  const sections = split(engine);
  const code = sections.find(({ id }) => id === CODE_SECTION);
  const pattern = Buffer.concat([CALL, NEXT]);
  const at = code.body.indexOf(pattern);
  if (at < 0 || at !== code.body.lastIndexOf(pattern)) throw new Error("cannot find the making of an async function's promise in this componentize-js");
  code.body = replaceCode(code.body, at, at + CALL.length, Buffer.concat([changeOption(AND, ~OPTION_BIT), CALL, changeOption(OR, OPTION_BIT)]));
  return assemble(engine, sections);
}

/**
 * A code section is a count, and then each function's length and body.
 * @type {(section: Buffer, from: number, to: number, code: Buffer) => Buffer}
 */
function replaceCode(section, from, to, code) {
  for (let [, at] = readNumber(section, 0); ; ) {
    const [length, start] = readNumber(section, at);
    if (start + length > from) {
      const newLength = Buffer.from(leb128(length + code.length - (to - from)));
      return Buffer.concat([section.subarray(0, at), newLength, section.subarray(start, from), code, section.subarray(to)]);
    }
    at = start + length;
  }
}
