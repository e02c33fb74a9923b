// Edits to `readable-stream`, which is a copy of the streams of Node.js 18. Each is a bug that Node.js has fixed since.

import { replace } from "./repairs.js";

/** For each file: what is edited, its pattern, and what takes its place. @type {Record<string, [string, RegExp, string][]>} */
const FIXES = {
  "stream.js": [["the test for bytes", /value instanceof Uint8Array/, "ArrayBuffer.isView(value)"]],
  "internal/streams/compose.js": [
    ["the end of a composition's tail", /if \(onclose === null\) \{/, "$& if (isNodeStream(tail)) destroyer(tail, err);"],
  ],
  "internal/streams/destroy.js": [
    // A write in between would overtake those that have waited.
    ["the end of a construction", /process\.nextTick\(emitConstructNT, stream\)/, "emitConstructNT(stream)"],
  ],
  "internal/streams/duplex.js": [
    // Only this `destroy` calls back the writes that wait.
    ["the methods of a duplex", /^function Duplex\(/m, "Duplex.prototype.destroy = Writable.prototype.destroy;\n$&"],
  ],
  "internal/streams/duplexify.js": [
    ["the result of a function", /= fromAsyncGen\(body\)$/m, "$&; if (isDuplexNodeStream(value)) return value;"],
    // It then throws. A clean end would pass half of the input off as all of it.
    ["the end of a generator's input", /ac\.abort\(\)/, "ac.abort(err); resolve?.({ done: false, cb() {} }); resolve = null;"],
    ["the failure of a readable half", /(readable = false\s+if \(err\) \{\s+destroyer\()r/, "$1w"],
  ],
  "internal/streams/end-of-stream.js": [
    // A stream is no longer writable from the call of `end` on, but its writes may all be still to come.
    ["the test for a finished stream", /\(writableFinished \|\| isWritable\(stream\) === false\)/, "$& && !wState?.pendingcb"],
  ],
  "internal/streams/pipeline.js": [
    ["the reason of an abort", /new AbortError\(\)/, "new AbortError(undefined, { cause: outerSignal?.reason })"],
    ["the choice among errors", /!error \|\| error\.code === 'ERR_STREAM_PREMATURE_CLOSE'/, "$& || (error.name === 'AbortError' && err.code !== 'ERR_STREAM_PREMATURE_CLOSE' && err.name !== 'AbortError')"],
    // Node.js throws this from 22 on. A caller that was written for 20 expects errors only in its callback.
    [
      "the start of a pipeline",
      /^ {2}let ret$/m,
      `const closed = streams.slice(1).find((it) => isNodeStream(it) && (it.closed || it.destroyed));
      if (closed) {
        const unable = Object.assign(new Error("Cannot pipe to a closed or destroyed stream"), { code: "ERR_STREAM_UNABLE_TO_PIPE" });
        process.nextTick(finishImpl, closed.errored ?? (closed.writableFinished ? unable : new ERR_STREAM_PREMATURE_CLOSE()), true);
      }
      $&`,
    ],
  ],
  "internal/streams/transform.js": [
    ["the callback of a transform that has ended", /if \(\s+wState\.ended \|\|/, "if (rState.ended) process.nextTick(callback); else $&"],
  ],
};

export const STREAM_EDITS = Object.fromEntries(
  Object.entries(FIXES).map(([file, fixes]) => [
    `readable-stream/lib/${file}`,
    (/** @type {string} */ source) => fixes.reduce((text, [what, pattern, replacement]) => replace(text, pattern, replacement, what), source),
  ]),
);
