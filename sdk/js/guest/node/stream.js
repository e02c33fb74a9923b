// `node:stream`. The package is Node's own code, without its bridges to the web's streams.

import { Buffer } from "node:buffer";

import Stream from "readable-stream/lib/stream.js";

const { Duplex, Readable, Writable } = Stream;

/** Node's streams pass these to the methods that do their work. */
const settle = (promise, done) => void promise.then(() => done(), done);

function readerMethods(stream) {
  const reader = stream.getReader();
  return {
    read() {
      reader.read().then(({ done, value }) => this.push(done ? null : value), (error) => this.destroy(error));
    },
    destroy: (error, done) => void reader.cancel(error).then(() => done(error), () => done(error)),
  };
}

function writerMethods(stream) {
  const writer = stream.getWriter();
  return {
    write: (chunk, _, done) => settle(writer.write(chunk), done),
    final: (done) => settle(writer.close(), done),
    destroy: (error, done) => void writer.abort(error).then(() => done(error), () => done(error)),
  };
}

Readable.fromWeb = (stream, options) => new Readable({ ...options, ...readerMethods(stream) });
Writable.fromWeb = (stream, options) => new Writable({ ...options, ...writerMethods(stream) });
Duplex.fromWeb = ({ readable, writable }, options) =>
  Duplex.from({ readable: Readable.fromWeb(readable, options), writable: Writable.fromWeb(writable, options) });

Readable.toWeb = (stream) => ReadableStream.from(stream);
Duplex.toWeb = (stream) => ({ readable: Readable.toWeb(stream), writable: Writable.toWeb(stream) });
Writable.toWeb = (stream) => {
  const call = (method, ...args) => new Promise((resolve, reject) => stream[method](...args, (error) => (error ? reject(error) : resolve())));
  return new WritableStream({
    start: (controller) => void stream.on("error", (error) => controller.error(error)),
    write: (chunk) => call("write", chunk),
    close: () => call("end"),
    abort: (reason) => void stream.destroy(reason),
  });
};

export default Stream;

const buffer = async (stream) => Buffer.concat(await Array.fromAsync(stream, (chunk) => Buffer.from(chunk)));
const text = async (stream) => (await buffer(stream)).toString();

export const consumers = {
  arrayBuffer: async (stream) => new Uint8Array(await buffer(stream)).buffer,
  blob: async (stream) => new Blob([await buffer(stream)]),
  buffer,
  json: async (stream) => JSON.parse(await text(stream)),
  text,
};
