// The standard Response.

import { URL } from "whatwg-url-minimum";

import { Body, shareContent } from "./body.js";

export const REDIRECTS = [301, 302, 303, 307, 308];
export const BODILESS = [204, 205, 304];

/** Sets what only `fetch` may: any status, `type`, `url` and `redirected`. Returns the response. */
export let describe;

export class Response extends Body {
  #head;
  #headers;

  static {
    describe = (response, head) => (Object.assign(response.#head, head), response);
  }

  constructor(body = null, init) {
    const { status: given = 200, statusText = "", headers: fields } = init ?? {};
    const status = Math.trunc(given);
    if (!(status >= 200 && status <= 599)) throw new RangeError("a status must be from 200 to 599");
    if (/[^\t -~\x80-\xff]/.test(statusText)) throw new TypeError(`${JSON.stringify(statusText)} cannot be the text of a status`);
    if (body !== null && BODILESS.includes(status)) throw new TypeError(`the status ${status} takes no body`);
    const headers = new Headers(fields);
    super(body, headers);
    this.#headers = headers;
    this.#head = { status, statusText: `${statusText}`, type: "default", url: "", redirected: false };
  }

  static error() {
    return describe(new Response(), { status: 0, type: "error" });
  }

  static json(value, init) {
    const text = JSON.stringify(value);
    if (text === undefined) throw new TypeError("the value has no form in JSON");
    const headers = new Headers(init?.headers);
    if (!headers.has("content-type")) headers.set("content-type", "application/json");
    return new Response(text, { status: init?.status, statusText: init?.statusText, headers });
  }

  static redirect(url, status = 302) {
    if (!REDIRECTS.includes(status)) throw new RangeError(`${status} is not the status of a redirect`);
    return new Response(null, { status, headers: { location: new URL(url).href } });
  }

  get headers() {
    return this.#headers;
  }

  get ok() {
    return this.#head.status >= 200 && this.#head.status < 300;
  }

  static {
    for (const name of ["redirected", "status", "statusText", "type", "url"]) {
      const get = function () {
        return this.#head[name];
      };
      Object.defineProperty(this.prototype, name, { get, configurable: true, enumerable: true });
    }
  }

  clone() {
    const copy = describe(new Response(null, { headers: this.#headers }), this.#head);
    shareContent(this, copy);
    return copy;
  }
}
