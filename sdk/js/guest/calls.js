// Has OpenAI's and Anthropic's SDKs name each call, so that the host can tell a repeat from a new one.
//
// Every request gets `Driftwood-Call: CALL.TRY`. In all their versions, each try is one run of the client's
// `makeRequest`, which is given the options of the try before. build/calls.js finds the clients.

const HEADER = "driftwood-call";
/** The SDKs copy options by spreading them, which keeps this. */
const CALL = Symbol("call");

/** @typedef {{ [CALL]?: { name: number, tries: number } }} Options */
/** @typedef {{ req: { headers: Headers | Record<string, string> } }} Built */
/**
 * @typedef {object} Client
 * @property {(options: Options | Promise<Options>, retriesLeft?: number | null, ...rest: unknown[]) => unknown} makeRequest
 * @property {(options: Options, ...rest: unknown[]) => Built | Promise<Built>} [buildRequest]
 */

let named = 0;

/** @param {Client} prototype */
export function nameCalls(prototype) {
  const { makeRequest, buildRequest } = prototype;
  if (!buildRequest) return;

  prototype.makeRequest = function (options, retriesLeft, ...rest) {
    // A list's next page is asked for with the options of the last, but with all its retries left.
    const withCall = (/** @type {Options} */ it) => (retriesLeft != null && it[CALL] ? it : { ...it, [CALL]: { name: ++named, tries: 0 } });
    return makeRequest.call(this, after(options, withCall), retriesLeft, ...rest);
  };

  prototype.buildRequest = function (options, ...rest) {
    const call = options[CALL];
    const value = call && `${call.name}.${call.tries++}`;
    return after(buildRequest.call(this, options, ...rest), (built) => {
      const { headers } = built.req;
      if (value && headers instanceof Headers) headers.set(HEADER, value);
      else if (value) Object.assign(headers, { [HEADER]: value });
      return built;
    });
  };
}

/**
 * Versions differ in what is a promise, and each must get what it expects.
 * @template T
 * @param {T | Promise<T>} value
 * @param {(value: T) => T} step
 */
const after = (value, step) => (value instanceof Promise ? value.then(step) : step(value));
