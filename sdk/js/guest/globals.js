// What ordinary code expects to find in the global scope, and the engine lacks or does badly.

import "./locale.js";
import "./stack.js";

import { Buffer } from "node:buffer";
import { URL, URLSearchParams } from "whatwg-url-minimum";

import { AbortController, AbortSignal, letSignalsRemoveListeners } from "./abort.js";
import { fetch } from "./fetch.js";
import { keepAliveWhileReading } from "./lifetime.js";
import { process } from "./process.js";
import { report } from "./report.js";
import { cloneResponse, Request } from "./request.js";
import { TextDecoderStream, TextEncoderStream, unnamedClasses } from "./streams.js";
import * as timers from "./timers.js";
import { CloseEvent, ErrorEvent, MessageEvent, WebSocket } from "./websocket.js";

Object.assign(globalThis, timers, { Buffer, global: globalThis, process, navigator: { userAgent: "Driftwood" }, reportError: report });
Object.assign(globalThis, unnamedClasses, { CloseEvent, ErrorEvent, MessageEvent, TextDecoderStream, TextEncoderStream, WebSocket });
// The engine's own implementation leaks memory on each use.
Object.assign(globalThis, { AbortController, AbortSignal, Request, URL, URLSearchParams, fetch });
// Libraries take this as the sign of a browser, and reading it throws.
delete globalThis.location;

letSignalsRemoveListeners();
keepAliveWhileReading();
for (const { prototype } of [Request, Response]) prototype.bytes ??= bytes;
Response.prototype.clone ??= cloneResponse;

// Libraries tell these apart by their tags.
for (const name of ["AbortSignal", "FormData", "Headers", "Request", "URL", "URLSearchParams", "WebSocket"]) {
  Object.defineProperty(globalThis[name].prototype, Symbol.toStringTag, { value: name, configurable: true });
}

async function bytes() {
  return new Uint8Array(await this.arrayBuffer());
}
