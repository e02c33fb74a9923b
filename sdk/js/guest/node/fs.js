// `node:fs`, on files in the program's own memory. They start as an empty /tmp, and move with it.

import { Buffer } from "node:buffer";

import { createFsFromVolume, Volume } from "memfs";

import { print } from "../console.js";

const fs = createFsFromVolume(Volume.fromJSON({ "/tmp": null }));
const { write, writeSync } = fs;

// Loggers write to standard output and error by their descriptors.
const isStandard = (fd) => fd === 1 || fd === 2;

fs.writeSync = (fd, data, ...rest) => {
  if (!isStandard(fd)) return writeSync(fd, data, ...rest);
  const [offset = 0, length = Infinity] = rest.filter((argument) => typeof argument === "number");
  const bytes = typeof data === "string" ? Buffer.from(data) : data.subarray(offset, offset + length);
  print(fd === 2, bytes);
  return bytes.length;
};

fs.write = (fd, data, ...rest) => {
  if (!isStandard(fd)) return write(fd, data, ...rest);
  process.nextTick(rest.pop(), null, fs.writeSync(fd, data, ...rest), data);
};

export default fs;
