// The standard fetch, over a connection that resumes.

import { BodyReader } from "./body.js";
import { browsersBrotli, decoded } from "./codings.js";
import { Connection, resolve } from "./connection.js";
import { isPageLeaving, pageFollowers } from "./page.js";

/** @typedef {import("./connection.js").Dial} Dial */
/** @typedef {(urls: string[], head: import("./connection.js").RequestHead, events: import("./connection.js").Events) => Connection} Connect */

const WITHOUT_BODY = [204, 205, 304];
const REDIRECTS = [301, 302, 303, 307, 308];
const REDIRECTS_MAX = 20;
const READ_AHEAD_BYTES = 64 << 10;
/** An anchor's 502 leaves open whether the program has had the request, so a model's SDK must not repeat it. */
const IN_DOUBT = { "x-should-retry": "false", "driftwood-outcome": "unknown" };

// Taken now, since a page may put ours in its place.
const nativeFetch = globalThis.fetch;

/** @param {Dial} dial @param {typeof browsersBrotli} [brotli] */
export function fetchWith(dial, brotli = browsersBrotli) {
  /** @type {Connect} */
  const connect = (urls, head, events) => new Connection(dial, urls, head, events);
  /**
   * @param {import("./connection.js").Urls | Request} input
   * @param {RequestInit} [init]
   * @returns {Promise<Response>}
   */
  return async function fetch(input, init) {
    const urls = resolve(input instanceof Request ? input.url : input, "http");
    const request = new Request(input instanceof Request ? input : urls[0], init);
    // Node lets go of a request's own signal when the request is collected.
    const signal = init?.signal ?? (input instanceof Request ? input : request).signal;
    const isStreamed = init?.body instanceof ReadableStream || Symbol.asyncIterator in Object(init?.body) || (input instanceof Request && hasStream(request));
    /** @param {Connect} through */
    const send = (through) => followRedirects(through, urls, request, { signal, isStreamed }, (windowMs) => brotli(urls, windowMs, signal));
    return request.keepalive && globalThis.document ? outlivePage(request, connect, send) : send(connect);
  };
}

/** Nothing says what its body was made from, but the standard allows a stream only in some modes. @param {Request} request */
function hasStream(request) {
  if (!request.body) return false;
  let probe = request.clone();
  try {
    probe = new Request(probe, { mode: "no-cors", method: "POST", cache: "default", integrity: "", redirect: "follow" });
    return false;
  } catch {
    return true;
  } finally {
    probe.body.cancel().catch(() => {});
  }
}

/**
 * A page that is being unloaded sees no handshake end. So the browser gets a `keepalive` request that no anchor can have yet.
 * @param {Request} request
 * @param {Connect} connect
 * @param {(through: Connect) => Promise<Response>} send
 * @returns {Promise<Response>}
 */
function outlivePage(request, connect, send) {
  if (isPageLeaving) return nativeFetch(request);
  return new Promise((respond, reject) => {
    const spare = request.clone();
    /** @type {Connection | undefined} */
    let first;
    let isHandedOver = false;
    const handOver = () => {
      if (first?.hasLeft || isHandedOver) return;
      isHandedOver = true;
      first?.close();
      respond(nativeFetch(spare));
    };
    pageFollowers.add(handOver);
    const sent = send((...what) => {
      if (isHandedOver) throw new TypeError("the browser has the request");
      const connection = connect(...what);
      first ??= connection;
      return connection;
    });
    sent.then(respond, reject).finally(() => pageFollowers.delete(handOver));
  });
}

/**
 * @param {Connect} connect
 * @param {string[]} urls
 * @param {Request} request
 * @param {{signal: AbortSignal, isStreamed: boolean}} options
 * @param {(windowMs: number) => ReadableWritablePair} brotli
 * @returns {Promise<Response>}
 */
async function followRedirects(connect, urls, request, { signal, isStreamed }, brotli) {
  const headers = new Headers(request.headers);
  if (!headers.has("accept")) headers.set("accept", "*/*");
  let [method, body] = [request.method, new Uint8Array(await request.arrayBuffer())];

  for (let redirects = 0; ; redirects++) {
    const response = await exchange(connect, urls, { method, headers, body, signal }, brotli);
    const location = response.headers.get("location");
    if (!REDIRECTS.includes(response.status) || location === null || request.redirect === "manual") {
      await checkIntegrity(response, request.integrity);
      return withSource(response, urls[0].split("#")[0], redirects > 0);
    }
    await response.body?.cancel();
    if (request.redirect === "error" || redirects === REDIRECTS_MAX) throw new TypeError("fetch failed: a redirect");
    if (isStreamed && redirects === 0 && response.status !== 303) throw new TypeError("fetch failed: a streamed body cannot follow a redirect");
    if (response.status === 303 ? method !== "HEAD" : response.status < 303 && method === "POST") {
      [method, body] = ["GET", new Uint8Array()];
      for (const name of ["encoding", "language", "location", "type"]) headers.delete(`content-${name}`);
    }
    const target = new URL(location, urls[0]);
    if (!urls.some((url) => new URL(url).origin === target.origin)) {
      for (const name of ["authorization", "cookie", "proxy-authorization"]) headers.delete(name);
      const elsewhere = await nativeFetch(target, { method, headers, signal, integrity: request.integrity, ...(body.length > 0 && { body }) });
      return withSource(elsewhere, elsewhere.url, true);
    }
    urls = urls.map((url) => new URL(url).origin + target.pathname + target.search);
  }
}

/**
 * Says where an answer came from, which a `Response` cannot be constructed with. Its clones say the same.
 * @param {Response} response
 * @param {string} url
 * @param {boolean} redirected
 * @returns {Response}
 */
function withSource(response, url, redirected) {
  const copy = response.clone.bind(response);
  const clone = { value: () => withSource(copy(), url, redirected), configurable: true, writable: true };
  return Object.defineProperties(response, { url: { value: url }, redirected: { value: redirected }, clone });
}

/**
 * @param {Connect} connect
 * @param {string[]} urls
 * @param {{method: string, headers: Headers, body: Uint8Array, signal: AbortSignal}} request
 * @param {(windowMs: number) => ReadableWritablePair} brotli
 * @returns {Promise<Response>}
 */
function exchange(connect, urls, { method, headers, body, signal }, brotli) {
  return new Promise((respond, reject) => {
    signal.throwIfAborted();
    /** @type {ReadableStreamDefaultController<Uint8Array>} */
    let controller;
    /** @type {BodyReader | undefined} */
    let reader;
    const stop = (isAborted = true) => {
      connection.close({ isAborted });
      signal.removeEventListener("abort", abort);
    };
    /** @param {unknown} error */
    const fail = (error) => {
      stop();
      reject(error);
      controller.error(error);
    };
    const abort = () => fail(signal.reason);
    const finish = () => {
      stop(false);
      controller.close();
    };
    /** @param {() => void} act */
    const orFail = (act) => {
      try {
        act();
      } catch (error) {
        fail(new TypeError("fetch failed: the answer is malformed, or cannot be decoded", { cause: error }));
      }
    };
    const content = new ReadableStream(
      { start: (it) => void (controller = it), pull: () => connection.confirm(), cancel: () => stop() },
      new ByteLengthQueuingStrategy({ highWaterMark: READ_AHEAD_BYTES }),
    );

    const connection = connect(urls, { method, headers: [...headers], body_bytes: body.length }, {
      head: ({ status, reason, headers }) => orFail(() => {
        const init = { status, statusText: asBytes(reason), headers: new Headers(headers.map(([name, it]) => [name, asBytes(it)])) };
        const hasBody = method !== "HEAD" && !WITHOUT_BODY.includes(status);
        reader = new BodyReader(init.headers);
        respond(new Response(hasBody ? decoded(content, init.headers, () => brotli(connection.windowMs)) : null, init));
        if (!hasBody || reader.isComplete) finish();
      }),
      bytes: (bytes) => orFail(() => {
        for (const piece of reader.push(bytes)) controller.enqueue(piece);
        if (reader.isComplete) finish();
        else if (controller.desiredSize > 0) connection.confirm();
      }),
      end: () => (reader?.isOpenEnded ? finish() : fail(new TypeError("fetch failed: the answer was cut short"))),
      error({ message, status }) {
        if (reader || !status) return fail(new TypeError(`fetch failed: ${message}`));
        stop();
        respond(new Response(`${message}\n`, { status, ...(status === 502 && { headers: IN_DOUBT }) }));
      },
    });
    signal.addEventListener("abort", abort);
    connection.write(body);
  });
}

/** @param {string} text One character for each byte, unless an older anchor has read it as UTF-8. */
function asBytes(text) {
  return /[\u0100-\uffff]/.test(text) ? Array.from(new TextEncoder().encode(text), (it) => String.fromCharCode(it)).join("") : text;
}

/**
 * As Subresource Integrity has it, the body must match one of the hashes of the strongest kind that is given.
 * @param {Response} response
 * @param {string} integrity
 */
async function checkIntegrity(response, integrity) {
  const hashes = Array.from(integrity.matchAll(/(?:^|\s)sha(256|384|512)-([\w+/-]*)/gi));
  if (hashes.length === 0) return;
  const bits = Math.max(...hashes.map((it) => Number(it[1])));
  if (!crypto.subtle) throw new TypeError("fetch failed: `integrity` can be checked only in a secure context");
  const digest = await crypto.subtle.digest(`SHA-${bits}`, await response.clone().arrayBuffer());
  const actual = btoa(String.fromCharCode(...new Uint8Array(digest))).replaceAll("=", "");
  if (!hashes.some((it) => it[2].replaceAll("-", "+").replaceAll("_", "/") === actual)) {
    throw new TypeError("fetch failed: the answer does not match `integrity`");
  }
}
