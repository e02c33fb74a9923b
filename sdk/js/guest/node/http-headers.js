// The headers of a message that `node:http` sends, until they are written.

import { Stream } from "node:stream";

import { coded } from "./errors.js";

/** Frameworks replace the prototypes of messages and add to them, so our state is under symbols. */
export const FIELDS = Symbol("fields");

/** @typedef {[name: string, value: any]} Field */

/** @type {(name: unknown, label?: string) => void} */
export function validateHeaderName(name, label = "Header name") {
  if (typeof name === "string" && /^[\^`\w\-!#$%&'*+.|~]+$/.test(name)) return;
  throw coded(TypeError, "ERR_INVALID_HTTP_TOKEN", `${label} must be a valid HTTP token ["${name}"]`);
}

/** @type {(name: string, value: any) => void} */
export function validateHeaderValue(name, value) {
  if (value === undefined) throw coded(TypeError, "ERR_HTTP_INVALID_HEADER_VALUE", `Invalid value "undefined" for header "${name}"`);
  if (/[^\t -~\x80-\xff]/.test(value)) throw coded(TypeError, "ERR_INVALID_CHAR", `Invalid character in header content ["${name}"]`);
}

/**
 * Headers come as an object, as a list of pairs, or as names and values in turn.
 * @param {any} headers
 * @returns {Field[]}
 */
export function fieldsIn(headers) {
  if (!Array.isArray(headers)) return Object.entries(headers ?? {});
  if (Array.isArray(headers[0])) return headers;
  if (headers.length % 2 !== 0) throw coded(TypeError, "ERR_INVALID_ARG_VALUE", "a list of headers needs a value for each name");
  return headers.flatMap((name, at) => (at % 2 === 0 ? [/** @type {Field} */ ([name, headers[at + 1]])] : []));
}

/** @type {(fields: Field[]) => string} */
export function linesOf(fields) {
  /** @type {(field: Field) => string[]} */
  const lines = ([name, value]) => {
    validateHeaderName(name);
    const values = !Array.isArray(value) ? [value] : /^cookie$/i.test(name) && value.length > 1 ? [value.join("; ")] : value;
    return values.map((each) => (validateHeaderValue(name, each), `${name}: ${each}\r\n`));
  };
  return fields.flatMap(lines).join("");
}

/** @type {(message: WithHeaders, verb: string) => void} */
export function checkUnsent(message, verb) {
  if (message._header) throw coded(Error, "ERR_HTTP_HEADERS_SENT", `Cannot ${verb} headers after they are sent to the client`);
}

export class WithHeaders extends Stream {
  /** By their names in lower case. @type {Map<string, Field>} */
  [FIELDS] = new Map();
  /** The whole head, once it is settled. @type {string | null} */
  _header = null;
  sendDate = false;

  get headersSent() {
    return Boolean(this._header);
  }

  /** @type {(name: string, value: any) => this} */
  setHeader(name, value) {
    checkUnsent(this, "set");
    validateHeaderName(name);
    validateHeaderValue(name, value);
    this[FIELDS].set(name.toLowerCase(), [name, value]);
    return this;
  }

  /** @param {Headers | Map<string, any>} headers */
  setHeaders(headers) {
    if (typeof headers?.get !== "function") throw coded(TypeError, "ERR_INVALID_ARG_TYPE", "the headers must be a Headers or a Map");
    for (const [name, value] of headers) this.setHeader(name, name === "set-cookie" && headers instanceof Headers ? headers.getSetCookie() : value);
    return this;
  }

  /** @type {(name: string, value: any) => this} */
  appendHeader(name, value) {
    checkUnsent(this, "append");
    validateHeaderValue(name, value);
    const field = this[FIELDS].get(name.toLowerCase());
    if (!field) return this.setHeader(name, value);
    field[1] = [field[1], value].flat();
    return this;
  }

  /** @param {string} name */
  getHeader(name) {
    return this[FIELDS].get(name.toLowerCase())?.[1];
  }

  /** @param {string} name */
  hasHeader(name) {
    return this[FIELDS].has(name.toLowerCase());
  }

  /** @param {string} name */
  removeHeader(name) {
    checkUnsent(this, "remove");
    if (name.toLowerCase() === "date") this.sendDate = false;
    this[FIELDS].delete(name.toLowerCase());
  }

  getHeaders() {
    return Object.setPrototypeOf(Object.fromEntries([...this[FIELDS]].map(([key, [, value]]) => [key, value])), null);
  }

  getHeaderNames() {
    return [...this[FIELDS].keys()];
  }

  getRawHeaderNames() {
    return [...this[FIELDS].values()].map(([name]) => name);
  }
}
