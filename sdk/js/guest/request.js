// The standard Request. A Response holds its body, since the engine's can read every kind.

import { URL, URLSearchParams } from "whatwg-url-minimum";

import { AbortSignal } from "./abort.js";

const READS = ["arrayBuffer", "blob", "formData", "json", "text"];
const STANDARD_METHOD = /^(delete|get|head|options|patch|post|put)$/i;

export class Request {
  #content;

  constructor(input, init) {
    const model = input instanceof Request ? input : undefined;
    const method = String(init?.method ?? model?.method ?? "GET");
    this.url = model?.url ?? new URL(input).href;
    this.method = STANDARD_METHOD.test(method) ? method.toUpperCase() : method;
    this.headers = new Headers(init?.headers ?? model?.headers);
    this.redirect = init?.redirect ?? model?.redirect ?? "follow";
    this.signal = init?.signal ?? model?.signal ?? new AbortSignal();

    const body = init?.body ?? model?.body ?? null;
    if (body !== null && ["GET", "HEAD"].includes(this.method)) throw new TypeError(`${this.method} takes no body`);
    const isForm = body instanceof URLSearchParams;
    this.#content = new Response(isForm ? String(body) : body);
    const implied = isForm ? "application/x-www-form-urlencoded;charset=UTF-8" : this.#content.headers.get("content-type");
    const type = this.headers.get("content-type") ?? implied;
    if (type) for (const { headers } of [this, this.#content]) headers.set("content-type", type);
  }

  get body() {
    return this.#content.body;
  }

  get bodyUsed() {
    return this.#content.bodyUsed;
  }

  clone() {
    return new Request(this.url, { ...this, body: this.#content.clone().body });
  }

  static {
    for (const read of READS) {
      this.prototype[read] = function () {
        return this.#content[read]();
      };
    }
  }
}

/** `Response.prototype.clone`. A body cannot be replaced, so the original defers to a stand-in. */
export function cloneResponse() {
  const { url, redirected } = this;
  const [kept, given] = (this.body?.tee() ?? [null, null]).map((body) => new Response(body, this));
  for (const read of READS) this[read] = () => kept[read]();
  for (const name of ["body", "bodyUsed"]) Object.defineProperty(this, name, { get: () => kept[name], configurable: true });
  return Object.defineProperties(given, { url: { value: url }, redirected: { value: redirected } });
}
