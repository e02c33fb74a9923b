// Undoes an answer's `Content-Encoding`.

import { brotliDecoder } from "./brotli.js";

/** @typedef {import("./brotli.js").Dictionary} Dictionary */

const CODINGS = ["gzip", "deflate", "br", "zstd"];
const [RETRY_MS, SILENCE_MS] = [500, 10_000];

// Taken now, since a page may put ours in its place.
const nativeFetch = globalThis.fetch;

/** @param {string} format It throws if the platform lacks it. */
const decompression = (format) => new DecompressionStream(/** @type {CompressionFormat} */ (format));

/** @param {ReadableStream} content @param {Headers} headers @param {() => ReadableWritablePair} brotli */
export function decoded(content, headers, brotli) {
  const codings = (headers.get("content-encoding") ?? "").toLowerCase().split(",").map((it) => it.trim().replace("x-gzip", "gzip"));
  if (!codings.every((it) => CODINGS.includes(it))) return content;
  return codings.reduceRight((stream, it) => unlessEmpty(stream, (byte) => (it === "br" ? brotli() : decompression(formatOf(it, byte)))), content);
}

/**
 * Some servers send `deflate` without zlib's header, whose first byte names method 8. The standard `fetch` reads both.
 * @param {string} coding
 * @param {number} firstByte
 */
const formatOf = (coding, firstByte) => (coding === "deflate" && (firstByte & 0x0f) !== 8 ? "deflate-raw" : coding);

/**
 * A decoder takes an empty body for one that was cut short, and the standard `fetch` does not.
 * @param {ReadableStream<Uint8Array>} coded
 * @param {(firstByte: number) => ReadableWritablePair} decoder
 */
function unlessEmpty(coded, decoder) {
  const source = coded.getReader();
  let reader = source;
  /** @param {ReadableStreamDefaultReader} from @param {ReadableStreamDefaultController} to */
  const forward = (from, to) => from.read().then(({ done, value }) => (done ? to.close() : to.enqueue(value)));
  return new ReadableStream({
    async start() {
      let first = await source.read();
      while (first.value?.length === 0) first = await source.read();
      if (first.done) return;
      const all = new ReadableStream({
        start: (to) => to.enqueue(first.value),
        pull: (to) => forward(source, to),
        cancel: (reason) => source.cancel(reason),
      });
      try {
        reader = all.pipeThrough(decoder(first.value[0])).getReader();
      } catch (error) {
        await source.cancel(error);
        throw error;
      }
    },
    pull: (to) => forward(reader, to),
    cancel: (reason) => reader.cancel(reason),
  });
}

/** @type {Dictionary | undefined} */
let dictionary;

/**
 * @param {string[]} urls Any of their anchors has the dictionary.
 * @param {number} windowMs
 * @param {AbortSignal} signal
 * @returns {ReadableWritablePair}
 */
export function browsersBrotli(urls, windowMs, signal) {
  try {
    return decompression("brotli");
  } catch {
    return brotliDecoder(async () => (dictionary ??= await loadDictionary(urls, windowMs, signal)));
  }
}

/**
 * An answer waits for it, so it outlasts a lost network for as long as the answer would.
 * @param {string[]} urls
 * @param {number} windowMs
 * @param {AbortSignal} signal
 * @returns {Promise<Dictionary>}
 */
async function loadDictionary(urls, windowMs, signal) {
  const candidates = new Set(urls);
  /** @param {string} url */
  const loadFrom = async (url) => {
    const response = await download(new URL("/driftwood-client/brotli.json", url), signal);
    if (response.status < 500 && ![408, 429].includes(response.status) && !response.ok) candidates.delete(url);
    if (!response.ok) throw new TypeError(`status ${response.status}`);
    return response.json();
  };
  for (let failedAt; ; await new Promise((resolve) => setTimeout(resolve, RETRY_MS))) {
    try {
      return await Promise.any(Array.from(candidates, loadFrom));
    } catch (cause) {
      signal.throwIfAborted();
      failedAt ??= performance.now();
      if (candidates.size === 0 || performance.now() - failedAt >= windowMs) {
        throw new TypeError("fetch failed: no anchor gave the dictionary for brotli", { cause });
      }
    }
  }
}

/**
 * Gives up on a connection that has gone silent, and not on one that is slow.
 * @param {URL} url
 * @param {AbortSignal} signal
 */
async function download(url, signal) {
  signal.throwIfAborted();
  const attempt = new AbortController();
  const abort = () => attempt.abort();
  let timer = setTimeout(abort, SILENCE_MS);
  const watch = new TransformStream({
    transform(piece, to) {
      clearTimeout(timer);
      timer = setTimeout(abort, SILENCE_MS);
      to.enqueue(piece);
    },
  });
  signal.addEventListener("abort", abort);
  try {
    const { body, status } = await nativeFetch(url, { signal: attempt.signal });
    return new Response(await new Response(body?.pipeThrough(watch)).arrayBuffer(), { status });
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abort);
  }
}
