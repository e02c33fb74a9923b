// What `node:fs/promises` and its handles need beyond the package's.

import { findModule } from "./modules.js";

/** @type {(data: any) => boolean} */
const isIterable = (data) => typeof data === "object" && !ArrayBuffer.isView(data) && Boolean(data?.[Symbol.asyncIterator] || data?.[Symbol.iterator]);

/** @param {any} fs */
export function completePromises(fs) {
  const { promises } = fs;
  const { appendFile, FileHandle, readFile, writeFile } = promises;

  /** Has `write` take streams and other iterables too, a piece at a time. @type {(write: Function, usualFlag: string) => Function} */
  const takingPieces = (write, usualFlag) => async (/** @type {any} */ file, /** @type {any} */ data, /** @type {any} */ options) => {
    if (!isIterable(data)) return write(file, data, options);
    const { encoding, flag, mode, signal } = typeof options === "string" ? /** @type {any} */ ({ encoding: options }) : (options ?? {});
    // This fails, and leaves the file as it is.
    if (signal?.aborted) return write(file, "", options);
    const fd = typeof file === "number" ? file : fs.openSync(file, flag ?? usualFlag, mode);
    try {
      for await (const piece of data) await write(fd, piece, { encoding, signal });
    } finally {
      if (fd !== file) fs.closeSync(fd);
    }
  };

  // These take several steps, and a handle's `close` waits for the last.
  for (const [name, call] of Object.entries({ readFile, appendFile: takingPieces(appendFile, "a"), writeFile: takingPieces(writeFile, "w") })) {
    promises[name] = async (/** @type {any} */ file, /** @type {any[]} */ ...rest) => {
      if (!(file instanceof FileHandle)) return call(file, ...rest);
      file.ref();
      try {
        return await call(file.fd, ...rest);
      } finally {
        file.unref();
      }
    };
    FileHandle.prototype[name] = function (/** @type {any[]} */ ...given) {
      return promises[name](this, ...given);
    };
  }

  // The package's own forgets the descriptor before it closes it.
  FileHandle.prototype.unref = function () {
    if (--this.refs > 0 || this.fd === -1) return;
    fs.close(this.fd, (/** @type {any} */ error) => (error ? this.closeReject(error) : this.closeResolve()));
    this.fd = -1;
  };

  FileHandle.prototype.readLines = function (/** @type {object} */ options) {
    return findModule("readline").createInterface({ input: this.createReadStream(options), crlfDelay: Infinity });
  };
}
