// The standard fetch, over a connection that resumes.

import { BodyReader } from "./body.js";
import { Connection, resolve } from "./connection.js";

/** @typedef {import("./connection.js").Dial} Dial */

const WITHOUT_BODY = [204, 205, 304];
const REDIRECTS = [301, 302, 303, 307, 308];
const REDIRECTS_MAX = 20;
const READ_AHEAD_BYTES = 64 << 10;

// Taken now, since a page may put ours in its place.
const nativeFetch = globalThis.fetch;

/** @param {Dial} dial */
export function fetchWith(dial) {
  /**
   * @param {import("./connection.js").Urls | Request} input
   * @param {RequestInit} [init]
   * @returns {Promise<Response>}
   */
  return async function fetch(input, init) {
    let urls = resolve(input instanceof Request ? input.url : input, "http");
    const request = new Request(input instanceof Request ? input : urls[0], init);
    const headers = new Headers(request.headers);
    // Node lets go of a request's own signal when the request is collected.
    const signal = init?.signal ?? (input instanceof Request ? input : request).signal;
    let [method, body] = [request.method, new Uint8Array(await request.arrayBuffer())];

    for (let redirects = 0; ; redirects++) {
      const response = await exchange(dial, urls, { method, headers, body, signal });
      const location = response.headers.get("location");
      if (!REDIRECTS.includes(response.status) || location === null || request.redirect === "manual") {
        return Object.defineProperties(response, { url: { value: urls[0] }, redirected: { value: redirects > 0 } });
      }
      await response.body?.cancel();
      if (request.redirect === "error" || redirects === REDIRECTS_MAX) throw new TypeError("fetch failed: a redirect");
      if (response.status === 303 ? method !== "HEAD" : response.status < 303 && method === "POST") {
        [method, body] = ["GET", new Uint8Array()];
        for (const name of ["encoding", "language", "location", "type"]) headers.delete(`content-${name}`);
      }
      const target = new URL(location, urls[0]);
      if (!urls.some((url) => new URL(url).origin === target.origin)) {
        for (const name of ["authorization", "cookie", "proxy-authorization"]) headers.delete(name);
        return nativeFetch(target, { method, headers, signal, ...(body.length > 0 && { body }) });
      }
      urls = urls.map((url) => new URL(url).origin + target.pathname + target.search);
    }
  };
}

/**
 * @param {Dial} dial
 * @param {string[]} urls
 * @param {{method: string, headers: Headers, body: Uint8Array, signal: AbortSignal}} request
 * @returns {Promise<Response>}
 */
function exchange(dial, urls, { method, headers, body, signal }) {
  return new Promise((respond, reject) => {
    signal.throwIfAborted();
    /** @type {ReadableStreamDefaultController<Uint8Array>} */
    let controller;
    /** @type {BodyReader | undefined} */
    let reader;
    const stop = () => {
      connection.close();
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
      stop();
      controller.close();
    };
    /** @param {() => void} act */
    const orFail = (act) => {
      try {
        act();
      } catch (error) {
        fail(new TypeError("fetch failed: the answer is malformed", { cause: error }));
      }
    };
    const content = new ReadableStream(
      { start: (it) => void (controller = it), pull: () => connection.confirm(), cancel: stop },
      new ByteLengthQueuingStrategy({ highWaterMark: READ_AHEAD_BYTES }),
    );

    const connection = new Connection(dial, urls, { method, headers: [...headers], body_bytes: body.length }, {
      head: ({ status, reason, headers }) => orFail(() => {
        const init = { status, statusText: reason, headers: new Headers(headers) };
        const hasBody = method !== "HEAD" && !WITHOUT_BODY.includes(status);
        reader = new BodyReader(init.headers);
        respond(new Response(hasBody ? decoded(content, init.headers) : null, init));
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
        respond(new Response(`${message}\n`, { status }));
      },
    });
    signal.addEventListener("abort", abort);
    connection.write(body);
  });
}

/** @param {ReadableStream} content @param {Headers} headers */
function decoded(content, headers) {
  const coding = headers.get("content-encoding")?.toLowerCase();
  return coding === "gzip" || coding === "deflate" ? content.pipeThrough(new DecompressionStream(coding)) : content;
}
