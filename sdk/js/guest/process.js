// Node's `process`, and `performance`'s clock.

import { getArguments, getEnvironment } from "wasi:cli/environment@0.2.0";
import { exitWithCode } from "wasi:cli/exit@0.2.0";
import { now } from "wasi:clocks/monotonic-clock@0.2.0";
import { EventEmitter } from "node:events";

import { print } from "./console.js";
import { isServer } from "./lifetime.js";
import { findModule, unsupported } from "./node/modules.js";
import { hasFailed } from "./report.js";
import { nextTick } from "./ticks.js";

/** The release whose modules ours imitate. Libraries choose their ways by it. */
const NODE_VERSION = "22.16.0";

/** What the monotonic clock reads when a program first starts. It goes on through an upgrade. */
const ORIGIN_NS = 1_000_000_000n;

/** As in Node.js, whatever is put in it becomes text. */
const env = new Proxy({}, { defineProperty: (all, name, { value }) => Reflect.set(all, name, `${value}`) });

// The engine clones no proxy.
const engineClone = structuredClone;
globalThis.structuredClone = function structuredClone(value, options = undefined) {
  return engineClone(value === env ? { ...env } : value, options);
};

let directory = "/";
let isExiting = false;

export const process = Object.assign(new EventEmitter(), {
  arch: "wasm32",
  argv: [],
  env,
  execArgv: [],
  exitCode: undefined,
  features: {},
  pid: 1,
  platform: "linux",
  release: { name: "node" },
  title: "driftwood",
  version: `v${NODE_VERSION}`,
  versions: { node: NODE_VERSION },
  [Symbol.toStringTag]: "process",

  chdir: (path) => void (directory = require("./node/fs-storage.js").storage.chdir(path)),
  cwd: () => directory,
  emitWarning: (warning) => console.error(`Warning: ${warning?.message ?? warning}`),
  getBuiltinModule: findModule,
  getegid: () => 0,
  geteuid: () => 0,
  getgid: () => 0,
  getuid: () => 0,
  hrtime: Object.assign(hrtime, { bigint: now }),
  nextTick,
  umask: (mask) => require("./node/fs-storage.js").storage.umask(mask),
  uptime: () => performance.now() / 1000,

  exit(code = process.exitCode) {
    // A server is meant to outlive its requests' errors, so its own word counts.
    const isOverruled = hasFailed && !isServer && !(code & 0xff);
    if (isOverruled) console.error("The program exits with 1, since it left an error or a rejection uncaught.");
    process.exitCode = isOverruled ? 1 : code;
    if (!isExiting) {
      isExiting = true;
      process.emit("exit", process.exitCode ?? 0);
    }
    exitWithCode(process.exitCode & 0xff);
  },
});

for (const name of ["abort", "cpuUsage", "kill", "memoryUsage", "resourceUsage"]) process[name] = unsupported(`process.${name}`);

// Made on first use, since most programs never load Node's streams.
const STANDARD_STREAMS = {
  stdin: ({ Readable }) => Object.assign(Readable.from([]), { fd: 0 }),
  stdout: ({ Writable }) => output(Writable, 1),
  stderr: ({ Writable }) => output(Writable, 2),
};
for (const [name, make] of Object.entries(STANDARD_STREAMS)) {
  let stream;
  Object.defineProperty(process, name, { get: () => (stream ??= make(findModule("stream"))), configurable: true });
}

function output(Writable, fd) {
  const write = (bytes, _, done) => {
    print(fd === 2, bytes);
    done();
  };
  return Object.assign(new Writable({ write }), { fd });
}

function hrtime([seconds, nanoseconds] = [0, 0]) {
  const elapsed = now() - BigInt(seconds) * 1_000_000_000n - BigInt(nanoseconds);
  return [Number(elapsed / 1_000_000_000n), Number(elapsed % 1_000_000_000n)];
}

// The engine's own clock has 24 bits of precision, which after a day means steps of 8 ms.
performance.now = () => Number(now() - ORIGIN_NS) / 1e6;

// hapi takes a sample as it starts, and reads it only if it was asked to watch its load.
performance.eventLoopUtilization = () => {
  const figure = { get: unsupported("performance.eventLoopUtilization"), enumerable: true };
  return Object.defineProperties({}, { idle: figure, active: figure, utilization: figure });
};

export function startProcess() {
  Object.defineProperty(performance, "timeOrigin", { value: Date.now() - Math.floor(performance.now()) });
  Object.assign(process.env, Object.fromEntries(getEnvironment()));
  // As in Node.js, the arguments proper start at index 2.
  process.argv.push("driftwood", ...getArguments());
}
