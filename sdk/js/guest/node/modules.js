// The built-in modules. Each is loaded when a program first asks for it.
//
// Every module of Node's can be imported, since libraries import much that they never call. Each
// function that is not implemented here throws when it is called, and is absent to code that checks for it.

import OUTLINES from "generated:node-outline";

const IMPLEMENTATIONS = {
  assert: () => require("./equality.js").assert,
  "assert/strict": () => findModule("assert").strict,
  async_hooks: () => require("./async-hooks.js"),
  buffer: () => require("./buffer.js"),
  console: () => console,
  crypto: () => require("./crypto.js"),
  diagnostics_channel: () => require("./diagnostics-channel.js"),
  dns: () => require("./dns.js"),
  driftwood: () => ({ serve: require("../serve.js").serve }),
  events: () => require("./events.js").default,
  fs: () => require("./fs.js").default,
  "fs/promises": () => findModule("fs").promises,
  http: () => ({ ...require("./http-client.js").clientFor("http:"), ...require("./http-server.js") }),
  https: () => require("./http-client.js").clientFor("https:"),
  module: () => ({ builtinModules: Object.keys(outlines), createRequire: () => requireModule, isBuiltin }),
  net: () => ({ ...require("./net.js").net, ...require("./net-server.js") }),
  os: () => require("./os.js").default,
  path: () => require("./path.js").default,
  "path/posix": () => findModule("path"),
  "path/win32": () => require("path-unified").win32,
  perf_hooks: () => ({ performance }),
  process: () => require("../process.js").process,
  punycode: () => require("unenv/node/punycode").default,
  querystring: () => require("unenv/node/querystring").default,
  readline: () => ({ ...require("./readline.js"), promises: findModule("readline/promises") }),
  stream: () => require("./stream.js").default,
  "stream/consumers": () => require("./stream.js").consumers,
  "stream/promises": () => findModule("stream").promises,
  "stream/web": () => Object.fromEntries(Object.getOwnPropertyNames(globalThis).filter(isWebStreamClass).map((name) => [name, globalThis[name]])),
  string_decoder: () => require("./string-decoder.js"),
  timers: () => ({ ...require("../timers.js"), promises: findModule("timers/promises") }),
  "timers/promises": () => require("./timers-promises.js"),
  tls: () => require("./net.js").tls,
  tty: () => ({ isatty: () => false }),
  url: () => require("./url.js").default,
  util: () => require("./util.js").default,
  "util/types": () => findModule("util").types,
  worker_threads: () => ({ isMainThread: true, parentPort: null, threadId: 0, workerData: null }),
  zlib: () => require("./zlib.js").default,
};

/** See `nodeOutline` in build/runtime.js. */
const outlines = JSON.parse(OUTLINES);
const loaded = new Map();
const stubs = new WeakSet();

const isWebStreamClass = (name) => /Stream|QueuingStrategy/.test(name);
const isBuiltin = (name) => name.startsWith("node:") || Object.hasOwn(outlines, name);

/** A function that throws. It can also be the base of a class that is never used. */
export function unsupported(name) {
  function stub() {
    throw Object.assign(new Error(`${name} is not supported on Driftwood`), { code: "ERR_METHOD_NOT_IMPLEMENTED" });
  }
  stubs.add(stub);
  return stub;
}

/** What a check for a feature sees. See build/features.js. */
const real = (value) => (typeof value === "function" && stubs.has(value) ? undefined : value);

/** A module's getters are the bundler's. Those of an instance of a class are not ours to call. */
const realOwner = (owner, name) => (Object(owner) === owner && Object.hasOwn(owner, name) && stubs.has(owner[name]) ? {} : owner);

export function findModule(specifier) {
  const name = Object.hasOwn(outlines, specifier) ? specifier : specifier.replace(/^node:/, "");
  if (!Object.hasOwn(outlines, name) && name !== "driftwood") return undefined;
  if (!loaded.has(name)) loaded.set(name, load(name));
  return loaded.get(name);
}

function load(name) {
  const implementation = IMPLEMENTATIONS[name]?.() ?? {};
  // The exports of one of our own files cannot be added to.
  const module = implementation.__esModule ? { ...implementation } : implementation;
  const { functions = [], constants = {} } = JSON.parse(outlines[name] ?? "{}");
  for (const key of functions) if (!(key in module)) module[key] = unsupported(`node:${name.replace(/^node:/, "")}'s ${key}`);
  for (const key in constants) if (!(key in module)) module[key] = constants[key];
  return module;
}

export function requireModule(specifier) {
  const module = findModule(specifier);
  if (module) return module;
  const reason = isBuiltin(specifier) ? "it is not supported on Driftwood" : "a harness has only the modules that the build could find";
  throw Object.assign(new Error(`Cannot find module '${specifier}': ${reason}`), { code: "MODULE_NOT_FOUND" });
}

async function importModule(specifier) {
  const module = requireModule(String(specifier));
  return { ...module, default: module };
}

Object.assign(__driftwood, { import: importModule, real, realOwner, require: requireModule });
