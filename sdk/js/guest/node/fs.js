// `node:fs`, on files that move with the program.

import { Buffer } from "node:buffer";

import { createFsFromVolume, Volume } from "memfs";

import { print } from "../console.js";
import { storage } from "./fs-storage.js";

const volume = new Volume(storage);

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

// These take streams and other iterables too.
for (const name of ["appendFile", "writeFile"]) {
  const { promises } = volume;
  const original = promises[name];
  promises[name] = async (file, data, options) => {
    const isIterable = typeof data === "object" && !ArrayBuffer.isView(data) && (data?.[Symbol.asyncIterator] || data?.[Symbol.iterator]);
    if (!isIterable) return original(file, data, options);
    const parts = [];
    for await (const part of data) parts.push(Buffer.from(contentOf(part), options?.encoding ?? options));
    return original(file, Buffer.concat(parts), options);
  };
}

const fs = createFsFromVolume(volume);
const { write, writeSync } = fs;

// Loggers write to standard output and error by their descriptors.
const isStandard = (fd) => fd === 1 || fd === 2;

fs.writeSync = (fd, data, ...rest) => {
  if (!isStandard(fd)) return writeSync(fd, data, ...rest);
  const [offset = 0, length = Infinity] = rest.filter((argument) => typeof argument === "number");
  const bytes = typeof data === "string" ? Buffer.from(data) : contentOf(data).subarray(offset, offset + length);
  print(fd === 2, bytes);
  return bytes.length;
};

fs.write = (fd, data, ...rest) => {
  if (!isStandard(fd)) return write(fd, data, ...rest);
  process.nextTick(rest.pop(), null, fs.writeSync(fd, data, ...rest), data);
};

export default fs;
