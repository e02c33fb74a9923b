// The standard FormData, and the two forms that it has in a body. The engine's holds only its own Files.

import { Buffer } from "node:buffer";
import { URLSearchParams } from "whatwg-url-minimum";

import { Blob, File } from "./blob.js";

/** A parameter that could not be read might be the one that makes the part a file. */
const DISPOSITION = /^form-data(?:\s*;\s*[\w*-]+=(?:"[^"]*"|[^;\s"]*))*\s*;?$/i;

export class FormData {
  #entries = [];

  constructor(form) {
    if (form !== undefined) throw new TypeError("a FormData begins empty, and takes no argument");
  }

  append(name, value, filename) {
    this.#entries.push(entryOf(name, value, filename));
  }

  set(name, value, filename) {
    const entry = entryOf(name, value, filename);
    const first = this.#entries.findIndex(([key]) => key === entry[0]);
    this.delete(name);
    this.#entries.splice(first < 0 ? Infinity : first, 0, entry);
  }

  delete(name) {
    this.#entries = this.#entries.filter(([key]) => key !== textOf(name));
  }

  get(name) {
    return this.getAll(name)[0] ?? null;
  }

  getAll(name) {
    return this.#entries.filter(([key]) => key === textOf(name)).map(([, value]) => value);
  }

  has(name) {
    return this.get(name) !== null;
  }

  forEach(callback, receiver) {
    for (const [name, value] of this) callback.call(receiver, value, name, this);
  }

  *entries() {
    for (let at = 0; at < this.#entries.length; at++) yield [...this.#entries[at]];
  }

  *keys() {
    for (const [name] of this) yield name;
  }

  *values() {
    for (const [, value] of this) yield value;
  }

  [Symbol.iterator]() {
    return this.entries();
  }
}

const textOf = (value) => `${value}`.toWellFormed();

function entryOf(name, value, filename) {
  if (!(value instanceof Blob)) {
    refuseImitation(value);
    if (filename !== undefined) throw new TypeError("only a Blob can be given a file name");
    return [textOf(name), textOf(value)];
  }
  const isNamed = value instanceof File && filename === undefined;
  return [textOf(name), isNamed ? value : new File([value], filename ?? "blob", value)];
}

/** A package's own Blob or FormData would otherwise be sent as "[object Blob]". */
export function refuseImitation(value) {
  const tag = value?.[Symbol.toStringTag];
  if (["Blob", "File", "FormData"].includes(tag)) throw new TypeError(`a package's own ${tag} cannot be sent; use the global one`);
}

/** Returns the body, and its content type. */
export function encodeMultipart(form) {
  const boundary = `----formdata-${crypto.randomUUID()}`;
  const withReturns = (text) => text.replace(/\r\n|\r|\n/g, "\r\n");
  const quoted = (text) => `"${text.replace(/["\r\n]/g, encodeURIComponent)}"`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name=${quoted(withReturns(name))}`;
    if (typeof value === "string") return `${head}\r\n\r\n${withReturns(value)}\r\n`;
    return [`${head}; filename=${quoted(value.name)}\r\nContent-Type: ${value.type || "application/octet-stream"}\r\n\r\n`, value, "\r\n"];
  });
  return [new Blob([...parts, `--${boundary}--\r\n`]), `multipart/form-data; boundary=${boundary}`];
}

export function parseForm(bytes, type) {
  const body = Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
  const isEncoded = /^application\/x-www-form-urlencoded\s*(;|$)/i.test(type);
  const boundary = /^multipart\/form-data\s*;/i.test(type) && parameter(type, "boundary");
  if (!isEncoded && !boundary) throw new TypeError(`a body of the type "${type}" is not a form`);
  const form = new FormData();
  for (const entry of isEncoded ? new URLSearchParams(`&${body}`) : parseMultipart(body, boundary)) form.append(...entry);
  return form;
}

function parameter(header, wanted) {
  for (const [, name, quoted, bare] of header.matchAll(/;\s*([\w*-]+)=(?:"([^"]*)"|([^;\s]*))\s*(?=;|$)/g)) {
    if (name.toLowerCase() === wanted) return quoted ?? bare;
  }
}

function* parseMultipart(body, boundary) {
  const malformed = () => new TypeError("the body is not a well-formed multipart form");
  const unescaped = (text) => text.replace(/%(0A|0D|22)/gi, (escape) => decodeURIComponent(escape));
  const delimiter = Buffer.from(`\r\n--${boundary}`);
  // The engine's own search is far quicker than Buffer's loop.
  const findDelimiter = (from) => {
    for (let at = from; (at = Uint8Array.prototype.indexOf.call(body, delimiter[0], at)) >= 0; at++) {
      if (delimiter.every((byte, index) => body[at + index] === byte)) return at;
    }
    throw malformed();
  };
  // The first delimiter needs no line before it.
  let at = delimiter.subarray(2).equals(body.subarray(0, delimiter.length - 2)) ? -2 : findDelimiter(0);
  for (;;) {
    const start = at + delimiter.length;
    const next = body.toString("latin1", start, start + 2);
    if (next === "--") return;
    at = findDelimiter(start);
    const part = body.subarray(start, at);
    const headBytes = part.indexOf("\r\n\r\n");
    if (next !== "\r\n" || headBytes < 0) throw malformed();
    const [head, content] = [part.toString("utf8", 0, headBytes), part.subarray(headBytes + 4)];
    const field = (name) => head.match(new RegExp(`\r\n${name}:([^\r]*)`, "i"))?.[1].trim();
    const disposition = field("content-disposition") ?? "";
    const [name, plain, extended] = ["name", "filename", "filename*"].map((key) => parameter(disposition, key));
    const isTransformed = !/^(binary|[78]bit)$/i.test(field("content-transfer-encoding") ?? "binary");
    if (name === undefined || isTransformed || !DISPOSITION.test(disposition)) throw malformed();
    const filename = extended ? decodeURIComponent(extended.replace(/^utf-8'[^']*'/i, "")) : plain && unescaped(plain);
    const type = field("content-type") ?? "text/plain";
    yield [unescaped(name), filename === undefined ? content.toString() : new File([content], filename, { type })];
  }
}
