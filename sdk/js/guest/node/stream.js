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

Readable.toWeb = (stream) => {
  let isCancelled = false;
  const source = {
    start(output) {
      stream.on("error", () => {}).pause();
      Stream.finished(stream, { writable: false }, (error) => isCancelled || (error ? output.error(error) : output.close()));
      stream.on("data", (chunk) => {
        if (isCancelled) return;
        output.enqueue(chunk);
        if (output.desiredSize <= 0) stream.pause();
      });
    },
    pull: () => void stream.resume(),
    cancel(reason) {
      isCancelled = true;
      Stream.destroy(stream, reason);
    },
  };
  return new ReadableStream(source, { highWaterMark: 0 });
};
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

const blob = async (stream) => new Blob(await Array.fromAsync(stream));
const arrayBuffer = async (stream) => (await blob(stream)).arrayBuffer();

async function text(stream) {
  const decoder = new TextDecoder();
  let whole = "";
  for await (const chunk of stream) whole += typeof chunk === "string" ? chunk : decoder.decode(chunk, { stream: true });
  return whole + decoder.decode();
}

export const consumers = {
  arrayBuffer,
  blob,
  buffer: async (stream) => Buffer.from(await arrayBuffer(stream)),
  json: async (stream) => JSON.parse(await text(stream)),
  text,
};
