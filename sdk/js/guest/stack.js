// Gives errors the stacks that they would have in Node.js, with the author's files and lines.
//
// The engine writes a frame as `name@project.js:line:column`, and leaves out the message. Frames
// inside this SDK are dropped.

import { decode } from "@jridgewell/sourcemap-codec";

import { positions } from "./project.js";
import { script } from "./script.js";

const FRAME = /^(?:\w+\*)?(.*)@\/?(project|script)\.js:(\d+):(\d+)$/gm;

const { get: engineStack, set: setStack } = Object.getOwnPropertyDescriptor(Error.prototype, "stack");
const { captureStackTrace } = Error;

Object.defineProperty(Error.prototype, "stack", {
  get() {
    return Error.isError(this) ? keep(this, describe(this, engineStack.call(this))) : undefined;
  },
  set: setStack,
});

Error.stackTraceLimit = 20;

Error.captureStackTrace = (target, above = Error.captureStackTrace) => {
  const captured = {};
  captureStackTrace(captured, above);
  // Describing is slow, and most stacks are never read. But `prepareStackTrace` may be gone by then.
  if (Error.prepareStackTrace) return void keep(target, describe(target, captured.stack));
  const get = () => keep(target, describe(target, captured.stack));
  Object.defineProperty(target, "stack", { get, set: (value) => keep(target, value), configurable: true });
};

function keep(error, value) {
  Reflect.defineProperty(error, "stack", { value, writable: true, configurable: true });
  return value;
}

function describe(error, engineText) {
  const frames = [...engineText.matchAll(FRAME)].slice(0, Error.stackTraceLimit);
  const sites = frames.flatMap(([, name, part, line, column]) => locate(name, part, line - 1, column - 1) ?? []);
  if (Error.prepareStackTrace) return Error.prepareStackTrace(error, sites);
  return [Error.prototype.toString.call(error), ...sites].join("\n    at ");
}

/** See build/positions.js. Lines and columns count from 0 here. */
function locate(name, part, line, column) {
  const { files, pageLines, pages } = part === "script" ? script.positions : positions;
  const segments = decode(pages[Math.floor(line / pageLines)] ?? "")[line % pageLines] ?? [];
  const segment = segments.findLast(([start]) => start <= column) ?? segments[0];
  // The engine names a nameless function for those around it, as in `runProject/outer/<`, and the
  // bundler names the function that holds a file's top level for that file.
  const ownName = /^runProject$|^builtin:|<$|\.[cm]?[jt]sx?$/.test(name) ? null : name.split("/").at(-1) || null;
  return segment && new CallSite(ownName, files[segment[1]], segment[2] + 1);
}

/** What V8 passes to `Error.prepareStackTrace`, with null for whatever is not known. */
class CallSite {
  constructor(name, file, line) {
    Object.assign(this, { getFunctionName: () => name, getFileName: () => file, getLineNumber: () => line });
  }

  toString() {
    const place = `${this.getFileName()}:${this.getLineNumber()}`;
    return this.getFunctionName() ? `${this.getFunctionName()} (${place})` : place;
  }

  static {
    for (const name of ["getColumnNumber", "getEvalOrigin", "getFunction", "getMethodName", "getThis", "getTypeName"]) this.prototype[name] = () => null;
    for (const name of ["isAsync", "isConstructor", "isEval", "isNative", "isToplevel"]) this.prototype[name] = () => false;
  }
}
