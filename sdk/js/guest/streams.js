// The parts of the standard's streams that the engine lacks.

import { pipe } from "./pipe.js";

ReadableStream.from = streamOf;
Object.defineProperties(ReadableStream.prototype, {
  [Symbol.asyncIterator]: { value: chunks, writable: true, configurable: true },
  values: { value: chunks, writable: true, configurable: true },
});

ReadableStream.prototype.pipeTo = function (destination, options) {
  return pipe(this, destination, options);
};

ReadableStream.prototype.pipeThrough = function ({ readable, writable }, options) {
  if (!(readable instanceof ReadableStream && writable instanceof WritableStream)) throw new TypeError("pipeThrough takes a pair of streams");
  if (this.locked || writable.locked) throw new TypeError("a stream that is locked cannot be piped");
  pipe(this, writable, options).catch(() => {});
  return readable;
};

/** The engine has these classes, and does not name them. */
export const unnamedClasses = { WritableStreamDefaultWriter: new WritableStream().getWriter().constructor };
new WritableStream({ start: ({ constructor }) => void (unnamedClasses.WritableStreamDefaultController = constructor) });
new TransformStream({ start: ({ constructor }) => void (unnamedClasses.TransformStreamDefaultController = constructor) });

function streamOf(iterable) {
  const iterator = iterable[Symbol.asyncIterator]?.() ?? iterable[Symbol.iterator]();
  const source = {
    async pull(output) {
      const { done, value } = await iterator.next();
      if (done) output.close();
      else output.enqueue(await value);
    },
    cancel: (reason) => iterator.return?.(reason),
  };
  return new ReadableStream(source, { highWaterMark: 0 });
}

async function* chunks({ preventCancel = false } = {}) {
  const reader = this.getReader();
  try {
    for (let next; !(next = await reader.read()).done; ) yield next.value;
  } finally {
    if (!preventCancel) reader.cancel().catch(() => {});
    reader.releaseLock();
  }
}

export class TextDecoderStream {
  constructor(...options) {
    const decoder = new TextDecoder(...options);
    const pass = (text, output) => void (text && output.enqueue(text));
    const { readable, writable } = new TransformStream({
      transform: (bytes, output) => pass(decoder.decode(bytes, { stream: true }), output),
      flush: (output) => pass(decoder.decode(), output),
    });
    Object.assign(this, { readable, writable, encoding: decoder.encoding });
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
