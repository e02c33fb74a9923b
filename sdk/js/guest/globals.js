// What ordinary code expects to find in the global scope, and the engine lacks or does badly.

import "./date.js";
import "./listeners.js";
import "./locale.js";
import "./sort.js";
import "./stack.js";
import "./text/intl.js";
import "./text/made-code.js";

import { Buffer } from "node:buffer";
import { URL, URLSearchParams } from "whatwg-url-minimum";

import { AbortController, AbortSignal } from "./abort.js";
import { Blob, File } from "./blob.js";
import { CompressionStream, DecompressionStream } from "./compression.js";
import { CryptoKey } from "./crypto/web.js";
import { fetch } from "./fetch.js";
import { FormData } from "./form-data.js";
import { Headers } from "./headers.js";
import { keepAliveWhileReading } from "./lifetime.js";
import { process } from "./process.js";
import { report } from "./report.js";
import { Request } from "./request.js";
import { Response } from "./response.js";
import { classes as streams, TextDecoderStream, TextEncoderStream } from "./streams.js";
import * as timers from "./timers.js";
import { CloseEvent, ErrorEvent, MessageEvent, WebSocket } from "./websocket.js";

Object.assign(globalThis, timers, { Buffer, global: globalThis, process, navigator: { userAgent: "Driftwood" }, reportError: report });
Object.assign(globalThis, { CloseEvent, ErrorEvent, MessageEvent, TextDecoderStream, TextEncoderStream, WebSocket });
// The engine's own implementation leaks memory on each use.
Object.assign(globalThis, { AbortController, AbortSignal, Request, URL, URLSearchParams, fetch });
// The engine's own give wrong bytes, leak, or end the program. Each file says how.
Object.assign(globalThis, streams, { Blob, CompressionStream, CryptoKey, DecompressionStream, File, FormData, Headers, Response });
// Libraries look at its prototype as they load. With one thread there is nothing to share.
globalThis.SharedArrayBuffer = class SharedArrayBuffer extends ArrayBuffer {
  #bytes = super.byteLength;

  /** As in Node.js, it throws for any other buffer, and so tells the two apart. */
  get byteLength() {
    return this.#bytes;
  }

  get growable() {
    return this.#bytes < this.maxByteLength;
  }
};
// Libraries take this as the sign of a browser, and reading it throws.
delete globalThis.location;

keepAliveWhileReading();

// The engine starts afresh only after a text that has ended well. Otherwise it would keep the next one's byte order mark.
const { decode: engineDecode } = TextDecoder.prototype;
TextDecoder.prototype.decode = function decode(bytes = undefined, options = undefined) {
  try {
    return engineDecode.call(this, bytes, options);
  } catch (error) {
    if (this.fatal && !options?.stream) engineDecode.call(this);
    throw error;
  }
};

// Libraries tell these apart by their tags.
for (const name of ["AbortSignal", "Blob", "File", "FormData", "Headers", "Request", "Response", "URL", "URLSearchParams", "WebSocket"]) {
  Object.defineProperty(globalThis[name].prototype, Symbol.toStringTag, { value: name, configurable: true });
}

// And by their names, which the bundler has changed.
for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(globalThis))) {
  if (typeof value === "function" && /^[A-Z]/.test(name) && value.name !== name) Object.defineProperty(value, "name", { value: name });
}
