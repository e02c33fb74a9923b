// The kinds of object that are known to hold no state, so that the new code's own are as good.

import { isObject, words } from "./names.js";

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

/** The libraries of these give them all their public properties as they are made. */
const HOLDERS = [KINDS.modelClient, KINDS.server, KINDS.webSocketServer];

const SOCKETS_OWN = /^(_.*|binaryType|extensions|protocol|readyState|url)$/;
const SETTINGS = /^(_.*|timeout|.*Timeout|max[A-Z].*)$/;

/** @type {Map<object, boolean>} */
const known = new Map([[null, false]]);

/** The properties that each had at the start. @type {WeakMap<object, Set<string>>} */
const firstKeys = new WeakMap();

/** @param {unknown} value */
function isOfKnownKind(value) {
  const prototype = typeof value === "object" && value !== null ? Object.getPrototypeOf(value) : null;
  if (!known.has(prototype)) known.set(prototype, Object.values(KINDS).some((methods) => methods.every((it) => it in prototype)));
  return known.get(prototype);
}

/** A subclass of the project's may have added state, which is the caller's business. @param {unknown} value */
export const isStateless = (value) => isOfKnownKind(value) && storedOn(value).length === 0;

/** A property that it gains from now on may have a name that the program has computed. @param {object} value */
export function noteKeys(value) {
  if (isOfKnownKind(value) && HOLDERS.some((methods) => methods.every((it) => it in value))) firstKeys.set(value, new Set(Object.keys(value)));
}

/** Programs often keep a user's state on the socket or the server. These are its names, also for a server's sockets. @param {any} value @returns {string[]} */
export function storedOn(value) {
  const isAssigned = (/** @type {string} */ key) => words.assigned.has(key) || firstKeys.get(value)?.has(key) === false;
  const isData = (/** @type {[string, unknown]} */ [key, it]) => !SOCKETS_OWN.test(key) && it !== null && !/^(function|undefined)$/.test(typeof it) && (typeof it !== "boolean" || isAssigned(key));
  if (KINDS.webSocket.every((it) => it in value)) return Object.entries(value).filter(isData).map(([key]) => key);
  // A model's client has a `messages` of its own, and `words` does not say whose is assigned.
  const isClient = KINDS.modelClient.every((it) => it in value);
  const isResource = (/** @type {unknown} */ it) => isClient && isObject(it) && ![null, Object.prototype, Array.prototype, Map.prototype, Set.prototype].includes(Object.getPrototypeOf(it));
  const own = Object.keys(value).filter((key) => isAssigned(key) && !SETTINGS.test(key)).map((key) => /** @type {[string, unknown]} */ ([key, Object.getOwnPropertyDescriptor(value, key).value]));
  const assigned = own.filter((it) => isData(it) && !isResource(it[1])).map(([key]) => key);
  return value.clients instanceof Set ? [...assigned, ...[...value.clients].flatMap(storedOn)] : assigned;
}
