// The kinds of object that are known to hold no state, so that the new code's own are as good.

import { words } from "./names.js";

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
const SETTINGS = /^(_.*|timeout|.*Timeout|max[A-Z].*)$/;

/** @type {Map<object, boolean>} */
const known = new Map([[null, false]]);

/** A subclass of the project's may have added state, which is the caller's business. @param {unknown} value */
export function isStateless(value) {
  const prototype = typeof value === "object" && value !== null ? Object.getPrototypeOf(value) : null;
  if (!known.has(prototype)) known.set(prototype, Object.values(KINDS).some((methods) => methods.every((it) => it in prototype)));
  return known.get(prototype) && storedOn(value).length === 0;
}

/** Programs often keep a user's state on the socket or the server. These are its names, also for a server's sockets. @param {any} value @returns {string[]} */
export function storedOn(value) {
  const isData = (/** @type {[string, unknown]} */ [key, it]) => !SOCKETS_OWN.test(key) && it !== null && !/^(function|boolean|undefined)$/.test(typeof it);
  if (KINDS.webSocket.every((it) => it in value)) return Object.entries(value).filter(isData).map(([key]) => key);
  // A model's client has a `messages` of its own, and `words` does not say whose is assigned.
  if (KINDS.modelClient.every((it) => it in value)) return [];
  const assigned = Object.keys(value).filter((key) => words.assigned.has(key) && !SETTINGS.test(key) && isData([key, Object.getOwnPropertyDescriptor(value, key).value]));
  return value.clients instanceof Set ? [...assigned, ...[...value.clients].flatMap(storedOn)] : assigned;
}
