// What ordinary code expects, and the engine lacks or does badly.

import { getArguments, getEnvironment } from "wasi:cli/environment@0.2.0";
import { exitWithCode } from "wasi:cli/exit@0.2.0";
import { now } from "wasi:clocks/monotonic-clock@0.2.0";
import { URL, URLSearchParams } from "whatwg-url-minimum";

import { AbortController, AbortSignal, letSignalsRemoveListeners } from "./abort.js";
import { fetch } from "./fetch.js";
import { cloneResponse, Request } from "./request.js";
import { CloseEvent, MessageEvent, WebSocket } from "./websocket.js";

export function installGlobals() {
  const process = {
    env: Object.fromEntries(getEnvironment()),
    // As in Node.js, the arguments proper start at index 2.
    argv: ["driftwood", ...getArguments()],
    exitCode: 0,
    exit: (code = process.exitCode) => exitWithCode(code & 0xff),
  };
  Object.assign(globalThis, { process, WebSocket, CloseEvent, MessageEvent, TextDecoderStream, TextEncoderStream });
  // The engine's own implementation leaks memory on each use.
  Object.assign(globalThis, { AbortController, AbortSignal, Request, URL, URLSearchParams, fetch });
  letSignalsRemoveListeners();
  // The engine's own clock has 24 bits of precision, which after a day means steps of 8 ms.
  const origin = now();
  performance.now = () => Number(now() - origin) / 1e6;
  Math.random = seededRandom();
  ReadableStream.prototype[Symbol.asyncIterator] ??= chunks;
  ReadableStream.from ??= streamOf;
  for (const { prototype } of [Blob, Request, Response]) prototype.bytes ??= bytes;
  Response.prototype.clone ??= cloneResponse;
}

/** The engine's own generator may have been seeded during the build, alike for every program. */
function seededRandom() {
  let [a, b, c, d] = crypto.getRandomValues(new Int32Array(4));
  // Marsaglia's xorshift128.
  const next = () => {
    const t = a ^ (a << 11);
    a = b;
    b = c;
    c = d;
    d ^= (d >>> 19) ^ t ^ (t >>> 8);
    return d >>> 0;
  };
  return () => ((next() >>> 5) * 2 ** 26 + (next() >>> 6)) / 2 ** 53;
}

async function bytes() {
  return new Uint8Array(await this.arrayBuffer());
}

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

async function* chunks() {
  const reader = this.getReader();
  try {
    for (let next; !(next = await reader.read()).done; ) yield next.value;
  } finally {
    reader.cancel().catch(() => {});
    reader.releaseLock();
  }
}

class TextDecoderStream {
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

class TextEncoderStream {
  constructor() {
    const encoder = new TextEncoder();
    const { readable, writable } = new TransformStream({
      transform: (text, output) => output.enqueue(encoder.encode(text)),
    });
    Object.assign(this, { readable, writable, encoding: encoder.encoding });
  }
}
