// What Request and Response share. The engine's bodies know only the engine's Blobs and forms, send
// any other object as "[object Object]", and throw on text that is not UTF-8.

import { URLSearchParams } from "whatwg-url-minimum";

import { Blob, contentOf } from "./blob.js";
import { byteStream, gather, isByteStream, TooLong } from "./byte-streams.js";
import { copyOf, isBinary } from "./bytes.js";
import { encodeMultipart, FormData, parseForm, refuseImitation } from "./form-data.js";
import { isDisturbed } from "./streams.js";

const decoder = new TextDecoder();

/** The bodies whose `Content-Encoding` no longer describes them. */
export const decoded = new WeakSet();

/** The host's limit on a request that is sent. One that is received may be longer only if it is read as a stream. */
const MAX_WHOLE_BYTES = 64 << 20;
/** The bodies that users send, each with the length that it was said to have. */
const limited = new WeakMap();

export const limitWhole = (stream, declaredBytes) => void limited.set(stream, declaredBytes);

/** All of a Request's content, to be sent and not changed. */
export let contentToSend;

/** Each gives a Request's or a Response's content to another, which has none. */
export let moveContent, shareContent;

export class Body {
  /** A Blob until somebody asks for a stream, and null if there is no body. */
  #content = null;
  #isUsed = false;

  static {
    const check = (body) => {
      if (body.bodyUsed || body.#content?.locked) throw new TypeError("the body has already been read, or is locked");
    };
    moveContent = (from, to) => {
      check(from);
      to.#content = from.#content;
      from.#isUsed = from.#content !== null;
    };
    shareContent = (from, to) => {
      check(from);
      const original = from.#content;
      if (original instanceof ReadableStream) [from.#content, to.#content] = isByteStream(original) ? original.tee() : split(original);
      else to.#content = original;
      for (const branch of [from.#content, to.#content]) {
        if (decoded.has(original)) decoded.add(branch);
        if (limited.has(original)) limitWhole(branch, limited.get(original));
      }
    };
    // Node.js sends a stream of text too.
    const toBytes = (chunk) => (typeof chunk === "string" || isBinary(chunk) ? copyOf(chunk) : chunk);
    contentToSend = (request) => request.#read({ signal: request.signal, mostBytes: MAX_WHOLE_BYTES, toBytes });
  }

  /** Gives `headers` the type that the body implies, unless they have one. */
  constructor(body, headers) {
    if (body === null || body === undefined) return;
    const [content, type] = extract(body);
    this.#content = content;
    if (type && !headers.has("content-type")) headers.set("content-type", type);
  }

  get body() {
    if (this.#content instanceof Blob) {
      this.#content = this.#content.stream();
      if (this.#isUsed) this.#content.getReader();
    }
    return this.#content;
  }

  get bodyUsed() {
    return this.#isUsed || (this.#content instanceof ReadableStream && isDisturbed(this.#content));
  }

  async arrayBuffer() {
    return (await this.#readOwn()).buffer;
  }

  async blob() {
    return new Blob([await this.#read()], { type: this.headers.get("content-type")?.replace(/\s*;\s*/g, ";") });
  }

  async bytes() {
    return this.#readOwn();
  }

  async formData() {
    return parseForm(await this.#read(), this.headers.get("content-type") ?? "");
  }

  async json() {
    return JSON.parse(decoder.decode(await this.#read()));
  }

  async text() {
    return decoder.decode(await this.#read());
  }

  async #readOwn() {
    return this.#content instanceof Blob ? (await this.#read()).slice() : this.#read();
  }

  /** The result shares its memory with the content, if that is a Blob. */
  async #read(limits = limited.has(this.#content) ? { mostBytes: MAX_WHOLE_BYTES } : {}) {
    if (this.#content === null) return new Uint8Array();
    const taken = new Body();
    moveContent(this, taken);
    if (taken.#content instanceof Blob) return contentOf(taken.#content);
    if (limited.get(taken.#content) > MAX_WHOLE_BYTES) throw new TooLong(MAX_WHOLE_BYTES);
    return gather(taken.#content, limits);
  }
}

/** Returns a Blob or a stream, and its type. */
function extract(body) {
  if (body instanceof ReadableStream) {
    if (body.locked || isDisturbed(body)) throw new TypeError("the stream of a body is locked, or has been read from");
    return [body];
  }
  if (body instanceof Blob) return [body, body.type];
  if (body instanceof FormData) return encodeMultipart(body);
  if (body instanceof URLSearchParams) return [new Blob([body]), "application/x-www-form-urlencoded;charset=UTF-8"];
  if (isBinary(body)) return [new Blob([body])];
  refuseImitation(body);
  if (typeof body[Symbol.asyncIterator] === "function") return [streamOf(body[Symbol.asyncIterator]())];
  return [new Blob([body]), "text/plain;charset=UTF-8"];
}

function streamOf(iterator) {
  const next = async () => {
    const { done, value } = await iterator.next();
    if (done) return undefined;
    if (typeof value !== "string" && !(value instanceof Uint8Array)) throw new TypeError("the pieces of a body must be strings or Uint8Arrays");
    return copyOf(value);
  };
  return byteStream(next, async () => void (await iterator.return?.()));
}

/** Like `tee`, but the second branch has its own copy of each chunk, made before the first can change it. */
function split(stream) {
  const withCopy = (chunk) => [chunk, structuredClone(chunk)];
  const pairs = mapped(stream, withCopy).tee();
  return pairs.map((branch, side) => mapped(branch, (pair) => pair[side]));
}

function mapped(stream, map) {
  const reader = stream.getReader();
  const pull = (output) => reader.read().then(({ done, value }) => (done ? output.close() : output.enqueue(map(value))));
  return new ReadableStream({ pull, cancel: (reason) => reader.cancel(reason) }, { highWaterMark: 0 });
}
