// The standard's streams. The engine's run their callbacks from jobs of their own, which cannot be
// given a context (see context.js). These follow the standard promise for promise, as Node's do, and
// so each callback has the same context as there. Later releases of the package take shortcuts.

// The package keeps the `then` that it finds, which must be the one that carries contexts.
import "./context.js";

import * as classes from "web-streams-polyfill";

export { classes };

/** Whether it has been read from, or cancelled. See `hideFields` in build/packages.js. */
export const isDisturbed = (stream) => stream[Symbol.for("stream_disturbed")];

for (const name of ["ReadableStream", "TransformStream", "WritableStream"]) {
  classes[name].prototype[Symbol.for("nodejs.util.inspect.custom")] = () => `${name} {}`;
}

export class TextDecoderStream {
  constructor(...options) {
    const decoder = new TextDecoder(...options);
    const pass = (text, output) => void (text && output.enqueue(text));
    const { readable, writable } = new TransformStream({
      transform: (bytes, output) => pass(decoder.decode(bytes, { stream: true }), output),
      flush: (output) => pass(decoder.decode(), output),
    });
    Object.assign(this, { readable, writable, encoding: decoder.encoding, fatal: decoder.fatal, ignoreBOM: decoder.ignoreBOM });
  }
}

export class TextEncoderStream {
  constructor() {
    const encoder = new TextEncoder();
    const pass = (text, output) => void (text && output.enqueue(encoder.encode(text)));
    // The first half of a surrogate pair waits for the second.
    let half = "";
    const { readable, writable } = new TransformStream({
      transform(chunk, output) {
        const text = `${half}${chunk}`;
        half = /[\ud800-\udbff]/.test(text.slice(-1)) ? text.slice(-1) : "";
        pass(half ? text.slice(0, -1) : text, output);
      },
      flush: (output) => pass(half, output),
    });
    Object.assign(this, { readable, writable, encoding: encoder.encoding });
  }
}
