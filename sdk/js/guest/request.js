// The standard Request.

import { URL } from "whatwg-url-minimum";

import { AbortSignal } from "./abort.js";
import { Body, moveContent, shareContent } from "./body.js";

const STANDARD_METHOD = /^(delete|get|head|options|patch|post|put)$/i;

export class Request extends Body {
  constructor(input, init) {
    const model = input instanceof Request ? input : undefined;
    const headers = new Headers(init?.headers ?? model?.headers);
    const body = init?.body ?? null;
    super(body, headers);
    const method = String(init?.method ?? model?.method ?? "GET");
    this.url = model?.url ?? withoutCredentials(new URL(input));
    this.method = STANDARD_METHOD.test(method) ? method.toUpperCase() : method;
    this.headers = headers;
    this.redirect = init?.redirect ?? model?.redirect ?? "follow";
    this.signal = (init?.signal === undefined ? model?.signal : init.signal) ?? new AbortSignal();
    if (model && body === null) moveContent(model, this);
    if (["GET", "HEAD"].includes(this.method) && this.body !== null) throw new TypeError(`${this.method} takes no body`);
  }

  clone() {
    const copy = new Request(this.url, { ...this });
    shareContent(this, copy);
    return copy;
  }
}

/** They would not be sent. */
function withoutCredentials({ href, username, password }) {
  if (username || password) throw new TypeError("the URL of a request cannot have credentials; use the Authorization header");
  return href;
}
