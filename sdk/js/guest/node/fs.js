// `node:fs`, on files that move with the program.

import { Buffer } from "node:buffer";
import { resolve } from "node:path";

import { createFsFromVolume, Volume } from "memfs";

import { nextTick, withTicks } from "../ticks.js";
import { setImmediate } from "../timers.js";
import { completePromises } from "./fs-promises.js";
import { storage } from "./fs-storage.js";
import { streamsOf } from "./fs-streams.js";

const volume = new Volume(storage);

// Calls that are not synchronous wait for this, in order. As in Node.js, they end in a later task, so timers and users get their turn.
let turn;
const nextTurn = () => (turn ??= new Promise((begin) => setImmediate(() => ((turn = undefined), begin()))));
__driftwood.inTurnOfFiles = (call) => nextTurn().then(() => withTicks(call));

/** In place of the package's, which sorts in script and needs every link's parent. */
volume._readdir = (path, { encoding, recursive, withFileTypes }) => {
  const [found, dirs] = [[], [["", storage.getResolvedLinkOrThrow(path, "scandir")]]];
  const encode = (name) => (!encoding || encoding === "utf8" ? name : encoding === "buffer" ? Buffer.from(name) : Buffer.from(name).toString(encoding));
  for (const [prefix, dir] of dirs) {
    for (const [name, link] of dir.children) {
      found.push(withFileTypes ? fs.Dirent.build(link, encoding, dir.path) : encode(prefix + name));
      if (recursive && link.node.isDirectory()) dirs.push([`${prefix}${name}/`, link]);
    }
  }
  return found;
};

// The package's own would read a descriptor that is only for writing, and move one that is past the end back to it.
const readWhole = volume._readfile;
volume._readfile = (file, flags, encoding) => {
  if (typeof file !== "number") return readWhole(file, flags, encoding);
  const { node, position } = storage.getFileByFd(file);
  const room = Buffer.allocUnsafe(Math.max(node.size - position, 1));
  const bytes = room.subarray(0, storage.read(file, room));
  return encoding && encoding !== "buffer" ? bytes.toString(encoding) : bytes;
};

/** The package would write anything but a Uint8Array as its text, such as "1.5" or "[object Object]". */
function contentOf(data) {
  if (typeof data === "string") return data;
  if (ArrayBuffer.isView(data)) return Buffer.from(data.buffer, data.byteOffset, data.byteLength);
  throw Object.assign(new TypeError("the data must be a string, a Buffer, a typed array or a DataView"), { code: "ERR_INVALID_ARG_TYPE" });
}

for (const name of ["appendFile", "appendFileSync", "writeFile", "writeFileSync"]) {
  const original = volume[name].bind(volume);
  volume[name] = (file, data, ...rest) => original(file, contentOf(data), ...rest);
}

// The package knows no signals. Its promises and handles come through here too.
for (const [name, optionsAt] of [["readFile", 1], ["writeFile", 2]]) {
  const original = volume[name];
  volume[name] = (...given) => {
    const signal = given[optionsAt]?.signal;
    if (!signal) return original(...given);
    const start = () => {
      if (signal.aborted) throw Object.assign(new Error("The operation was aborted", { cause: signal.reason }), { name: "AbortError", code: "ABORT_ERR" });
      original(...given);
    };
    Promise.resolve().then(start).catch(given.at(-1));
  };
}

// The package's own ends in the task in which it began.
const { cp } = volume;
const inLaterTurn = (done) => (typeof done === "function" ? (error) => setImmediate(done, error) : done);
volume.cp = (...given) => cp(...given.slice(0, -1), inLaterTurn(given.at(-1)));

// The package takes a length of `undefined` for the callback.
for (const name of ["ftruncate", "truncate"]) {
  const original = volume[name];
  volume[name] = (file, length = 0, done) => original(file, length, done);
}

// The package's own makes a directory that anyone may read.
const makeTemporary = volume._mkdtemp;
volume._mkdtemp = (prefix, encoding) => {
  const path = makeTemporary(prefix, "utf8");
  storage.chmod(path, 0o700 & ~storage.umask());
  return encoding === "buffer" ? Buffer.from(path) : Buffer.from(path).toString(encoding ?? "utf8");
};

// Libraries copy the module's properties, so none may be a getter. The package makes up the numbers of `statfs`.
const { statfs, statfsSync, ...fs } = createFsFromVolume(volume);
delete fs.promises.statfs;
Object.assign(fs, streamsOf(fs));

const { closeSync, existsSync, openSync, realpath, realpathSync } = fs;
const open = (fs.openSync = (path, flags, mode) => openSync(path, flags ?? "r", mode ?? undefined));
fs.open = (...given) => volume.wrapAsync(open, given.slice(0, -1), given.at(-1));
fs.close = (fd, done = (error) => error && reportError(error)) => volume.wrapAsync(closeSync, [fd], done);

// But for `native`, Node's take `..` out of a path before they follow its links.
const plain = (path) => (typeof path === "string" ? resolve(path) : path);
fs.realpath = Object.assign((path, ...rest) => realpath(plain(path), ...rest), { native: realpath });
fs.realpathSync = Object.assign((path, options) => realpathSync(plain(path), options), { native: realpathSync });

const PROMISIFIED = Symbol.for("nodejs.util.promisify.custom");
const RESULTS = { read: ["bytesRead", "buffer"], readv: ["bytesRead", "buffers"], write: ["bytesWritten", "buffer"], writev: ["bytesWritten", "buffer"] };

// If the callback of one of these throws, the package would call it again.
for (const name of ["exists", ...Object.keys(RESULTS)]) {
  const original = fs[name];
  const apart = (argument) => (typeof argument === "function" ? (...outcome) => nextTick(argument, ...outcome) : argument);
  fs[name] = (...given) => original(...given.map(apart));
}
for (const [name, [count, bytes]] of Object.entries(RESULTS)) {
  const call = fs[name];
  call[PROMISIFIED] = (...given) => new Promise((succeed, fail) => call(...given, (error, ...outcome) => (error ? fail(error) : succeed({ [count]: outcome[0], [bytes]: outcome[1] }))));
}
fs.exists[PROMISIFIED] = async (path) => existsSync(path);

completePromises(fs);
for (const name of ["createReadStream", "createWriteStream", "open"]) volume[name] = fs[name];

export default fs;
