// How `fetch` fails. Libraries that retry know a failure of the network only by Node's words for it, and by the code of its cause.

/** Before the answer's head. @param {unknown} cause */
export const fetchFailed = (cause) => new TypeError("fetch failed", { cause });

/** In its body. @param {unknown} cause */
export const terminated = (cause) => new TypeError("terminated", { cause });

/** The host's words for the network's failures, and Node's codes. They are replayed, and so never change. @type {Record<string, string>} */
const CODES = {
  "the connection was refused": "ECONNREFUSED",
  "the connection broke": "UND_ERR_SOCKET",
  "the request or its answer is not valid HTTP": "HPE_INVALID_CONSTANT",
};

/**
 * What a rule or a limit refuses is not worth another try, and keeps words of its own.
 * @type {(origin: string, words: string, wrap: (cause: Error) => TypeError) => TypeError}
 */
export function fromHost(origin, words, wrap) {
  const message = `cannot fetch from ${origin}: ${words}`;
  return CODES[words] ? wrap(Object.assign(new Error(message), { code: CODES[words] })) : new TypeError(message);
}
