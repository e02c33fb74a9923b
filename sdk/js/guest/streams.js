// The parts of the standard's streams that the engine lacks.

const { pipeTo: enginePipeTo, pipeThrough: enginePipeThrough } = ReadableStream.prototype;

ReadableStream.from = streamOf;
Object.defineProperties(ReadableStream.prototype, {
  [Symbol.asyncIterator]: { value: chunks, writable: true, configurable: true },
  values: { value: chunks, writable: true, configurable: true },
});

// The engine's pipes heed no signal.
ReadableStream.prototype.pipeTo = function (destination, options) {
  return options?.signal ? pipeUntilAborted(this, destination, options) : enginePipeTo.call(this, destination, options);
};

ReadableStream.prototype.pipeThrough = function (pair, options) {
  if (!options?.signal) return enginePipeThrough.call(this, pair, options);
  this.pipeTo(pair.writable, options).catch(() => {});
  return pair.readable;
};

async function pipeUntilAborted(source, destination, { signal, ...options }) {
  const reader = source.getReader();
  let handleAbort;
  // To the engine's pipe, the abort looks like a failure of the source.
  const relay = {
    start(output) {
      handleAbort = () => {
        output.error(signal.reason);
        if (!options.preventCancel) reader.cancel(signal.reason).catch(() => {});
      };
    },
    async pull(output) {
      const { done, value } = await reader.read();
      if (done) output.close();
      else output.enqueue(value);
    },
    cancel: (reason) => reader.cancel(reason),
  };
  const relayed = new ReadableStream(relay, { highWaterMark: 0 });
  if (signal.aborted) handleAbort();
  signal.addEventListener("abort", handleAbort);
  try {
    await enginePipeTo.call(relayed, destination, options);
  } finally {
    signal.removeEventListener("abort", handleAbort);
    reader.releaseLock();
  }
}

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
    const { readable, writable } = new TransformStream({
      transform: (text, output) => output.enqueue(encoder.encode(text)),
    });
    Object.assign(this, { readable, writable, encoding: encoder.encoding });
  }
}
