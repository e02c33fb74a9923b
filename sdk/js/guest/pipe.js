// The standard `pipeTo`. The engine's heeds no signal, and when a write fails it leaves a rejection
// that nobody can handle, which would count as the program's own failure.

// Taken before lifetime.js counts its calls: a pipe that waits does not keep the program alive.
const { read } = ReadableStreamDefaultReader.prototype;

const ignore = () => {};

export async function pipe(source, destination, options) {
  const { preventAbort, preventCancel, preventClose, signal } = options ?? {};
  if (source.locked || destination.locked) throw new TypeError("a stream that is locked cannot be piped");
  const [writer, reader] = [destination.getWriter(), source.getReader()];
  const abort = (error) => preventAbort || writer.abort(error);
  const cancel = (error) => preventCancel || reader.cancel(error);

  // The first reason to stop counts: what to do once the last write is over, and perhaps an error.
  const { promise: stopped, resolve: handleStop } = Promise.withResolvers();
  let [isStopped, reading, writing] = [false];
  const stop = (ending) => ((isStopped = true), handleStop(ending));
  const fail = (error, ...actions) => stop({ error, finish: () => Promise.all(actions.map((action) => action(error))) });
  const close = async () => (await writing, preventClose || writer.close());

  const handleAbort = () => fail(signal.reason, abort, cancel);
  if (signal?.aborted) handleAbort();
  signal?.addEventListener("abort", handleAbort);
  // A stream is closed before the read that took its last chunk has returned.
  reader.closed.then(() => reading).then(() => stop({ finish: close }), (error) => fail(error, abort));
  writer.closed.then(() => fail(new TypeError("the destination of a pipe has closed"), cancel), (error) => fail(error, cancel));

  const write = ({ done, value }) => {
    if (!done) (writing = writer.write(value)).catch(ignore);
    return done;
  };
  (async () => {
    do await writer.ready;
    while (!isStopped && !(await (reading = read.call(reader).then(write))));
  })().catch(ignore);

  const ending = await stopped;
  try {
    await writing?.catch(ignore);
    await ending.finish();
  } catch (error) {
    ending.error = error;
  }
  signal?.removeEventListener("abort", handleAbort);
  writer.releaseLock();
  try {
    reader.releaseLock();
  } catch {
    // The engine cannot take back a read that is waiting, so the source stays locked.
  }
  if ("error" in ending) throw ending.error;
}
