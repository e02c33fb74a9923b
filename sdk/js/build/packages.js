// Edits to packages that guest/ is made from. Each fails the build if its target has changed.

import { readFile } from "node:fs/promises";

import { STREAM_EDITS } from "./node-streams.js";
import { replace } from "./repairs.js";

const EDITS = {
  ...STREAM_EDITS,
  // See guest/node/fs.js.
  "@jsonjoy.com/fs-node/lib/volume.js": (source) => replace(source, /Promise\.resolve\(\)\s*\.then/g, "__driftwood.inTurnOfFiles", "the start of calls on files"),
  "assert/build/internal/util/comparisons.js": (source) =>
    replace(compareHiddenState(source), /val1 == val2/, "$& || Object.is(val1, val2)", "the loose comparison, which must take NaN for itself"),
  "buffer/index.js": failAsNodeDoes,
  "events/events.js": (source) => replace(source, /init\.call\(this\)/, "init.call(this, arguments[0])", "an emitter's options"),
  "pako/dist/pako.mjs": (source) => replace(source, /while \(--len >= 0\) buf\[len\] = 0;/g, "buf.fill(0);", "the clearing of tables"),
  "unenv/dist/runtime/node/url.mjs": (source) => replace(source, /let urlParseWarned = false/, "let urlParseWarned = true", "the warning about `parse`"),
  "web-streams-polyfill/dist/ponyfill.mjs": (source) => hideFields(failWithLastWrite(inheritAsIterator(countReads(source)))),
  "whatwg-url-minimum/dist/whatwg-url-minimum.mjs": decodeAroundBadBytes,
};

/** A plugin for esbuild. */
export const editedPackages = {
  name: "edited packages",
  setup(bundler) {
    for (const [file, edit] of Object.entries(EDITS)) {
      const filter = new RegExp(`/node_modules/${file}$`);
      bundler.onLoad({ filter }, async ({ path }) => ({ contents: edit(await readFile(path, "utf8")) }));
    }
  },
};

/** See guest/node/equality.js. */
function compareHiddenState(source) {
  const last = /^ {2}return keyCheck\(val1, val2, strict, memos, kNoIterator\);$/m;
  const check = "if (!innerDeepEqual(__driftwood.hiddenState(val1), __driftwood.hiddenState(val2), strict, memos)) return false;";
  return replace(source, last, (line) => check + line, "the comparison of objects");
}

/** The package's errors have no codes, and it takes an offset such as NaN or 1.5 for a whole number. */
function failAsNodeDoes(source) {
  source = replace(source, /new (TypeError|RangeError)\(/g, "failure($1, ", "the errors of Buffer");
  source = replace(source, /^ {2}offset = offset >>> 0$/gm, "offset = wholeOffset(offset)", "the offsets of Buffer");
  return `${source}
    function failure(Class, message) {
      const typeCode = /^Unknown encoding/.test(message) ? "ERR_UNKNOWN_ENCODING" : "ERR_INVALID_ARG_TYPE";
      const rangeCode = /outside of buffer bounds/.test(message) ? "ERR_BUFFER_OUT_OF_BOUNDS" : "ERR_OUT_OF_RANGE";
      return Object.assign(new Class(message), { code: Class === TypeError ? typeCode : rangeCode });
    }
    function wholeOffset(offset = 0) {
      if (offset >>> 0 === offset) return offset;
      throw failure(typeof offset === "number" ? RangeError : TypeError, "The offset must be a whole number within the buffer. Received " + offset);
    }`;
}

/** The package gives up on a whole run of escapes if one of them is not UTF-8. */
function decodeAroundBadBytes(source) {
  const decode = 'new TextDecoder("utf-8", { ignoreBOM: true }).decode(Uint8Array.fromHex($1.replaceAll("%", "")))';
  return replace(source, /"\ufffd"\.repeat\((\w+)\.length \/ 3\)/, decode, "the decoding of escapes");
}

/** See guest/lifetime.js. A promise of ours around the package's would settle later, and out of order with `closed`. */
function countReads(source) {
  const start = /("read from"\)\);let \w,\w;const \w=\w\()(\(\w,\w\)=>\{\w=\w,\w=\w\})/g;
  return replace(source, start, "$1__driftwood.counted($2)", "the promise of a read");
}

/** The package is written for engines that have no async generators, and so no way to reach their prototype. */
function inheritAsIterator(source) {
  const base = "Object.getPrototypeOf(Object.getPrototypeOf(async function* () {}).prototype)";
  const hiding = /Object\.defineProperty\((\w+),(\w+),\{enumerable:!1\}\)/;
  return replace(source, hiding, `delete $1[$2],Object.setPrototypeOf($1,${base})`, "the prototype of a stream's iterator");
}

/** As in Node.js, a pipe fails if a write does that it waits for as it ends. The standard ignores that. */
function failWithLastWrite(source) {
  // The package is minified. `b` is `then`, `p` marks a promise as handled, and `O` ends the pipe.
  source = replace(source, /y=f\(zt\(s,r\),void 0,e\)/, "p(y=zt(s,r))", "a pipe's write");
  return replace(source, /h\(C\(\),(n|\(\)=>O\(e,t\))\)/g, "b(C(),$1,e=>O(!0,e))", "a pipe's waits for it");
}

/** As in Node.js, a stream's fields become symbols, which `Object.keys` and `JSON.stringify` pass over. */
function hideFields(source) {
  const names = new Set();
  const keyOf = (name) => (names.add(name), `field${name}`);
  // Each object that the project can see has a field that the package tests for by name.
  source = replace(source, /"(_[a-z]\w{2,})"/g, (_, name) => keyOf(name), "the tests of streams' fields");
  source = replace(source, /\.(_[a-z]\w{2,})/g, (_, name) => `[${keyOf(name)}]`, "the fields of streams");
  source = replace(source, /(?<=[{,])(_[a-z]\w{2,})(?=:)|(?<=})(_[a-z]\w{2,})(?=\()/g, (name) => `[${keyOf(name)}]`, "their definitions");
  return [...names].map((name) => `const field${name} = Symbol.for("stream${name}");`).join("") + source;
}
