// The kinds of object that are known to hold no state, so that the new code's own are as good.

/** By the methods of their classes, since packages have their own for most. */
const KINDS = {
  abortController: ["abort", "signal"],
  abortSignal: ["throwIfAborted", "aborted"],
  context: ["getStore", "enterWith"],
  decoder: ["decode", "fatal"],
  encoder: ["encode", "encodeInto"],
  fileStream: ["_writev", "destroySoon", "autoClose"],
  // OpenAI's and Anthropic's, and others from their generator.
  modelClient: ["makeRequest", "buildRequest", "fetchWithTimeout"],
  server: ["listen", "getConnections"],
  socket: ["setNoDelay", "setKeepAlive"],
  timer: ["hasRef", "refresh"],
  webSocket: ["send", "close", "addEventListener"],
  webSocketServer: ["handleUpgrade", "shouldHandle"],
};

const SOCKETS_OWN = /^(_.*|binaryType|extensions|protocol|readyState|url)$/;

/** @type {Map<object, boolean>} */
const known = new Map([[null, false]]);

/** A subclass of the project's may have added state, which is the caller's business. @param {unknown} value */
export function isStateless(value) {
  const prototype = typeof value === "object" && value !== null ? Object.getPrototypeOf(value) : null;
  if (!known.has(prototype)) known.set(prototype, Object.values(KINDS).some((methods) => methods.every((it) => it in prototype)));
  return known.get(prototype) && storedOn(value).length === 0;
}

/** Programs often keep a user's state on the socket. These are its names, also for a server's sockets. @param {any} value @returns {string[]} */
export function storedOn(value) {
  if (value.clients instanceof Set) return [...value.clients].flatMap(storedOn);
  const isData = (/** @type {[string, unknown]} */ [key, it]) => !SOCKETS_OWN.test(key) && it !== null && !/^(function|boolean|undefined)$/.test(typeof it);
  return KINDS.webSocket.every((it) => it in value) ? Object.entries(value).filter(isData).map(([key]) => key) : [];
}
