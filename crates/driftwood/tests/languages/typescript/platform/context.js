// AsyncLocalStorage, with many chains of work that take turns at every step.

import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";
import { EventEmitter } from "node:events";

import { probe, sleep } from "./probes.js";

const storage = new AsyncLocalStorage();

/** Counts the times that `work` looked and found its own value, and those that it found another. */
function concurrently(name, work) {
  probe(`context ${name}`, async () => {
    const seen = { own: 0, other: 0 };
    const chain = (id) => storage.run(id, work, () => seen[storage.getStore() === id ? "own" : "other"]++);
    await Promise.all([1, 2, 3, 4, 5].map(chain));
    return [seen, storage.getStore()];
  });
}

async function* count(look) {
  try {
    for (const number of [1, 2, 3]) {
      look();
      await null;
      yield number;
    }
  } finally {
    look();
  }
}

concurrently("await", async (look) => {
  for (const value of [1, sleep(1), Promise.all([sleep(1), 2])]) (await value, look());
});
concurrently("in an expression", async (look) => [await 1, look(), `${await (look(), 2)}`, look()]);
concurrently("in an arrow", (look) => (async () => ({ first: await 1, second: look() }))());
concurrently("catch and finally", async (look) => {
  await Promise.reject(1).catch(look).finally(look);
  try {
    try {
      await Promise.reject(1);
    } finally {
      look();
    }
  } catch {
    look();
  }
});
concurrently("thenables", async (look) => {
  const lazy = { then: (resolve) => (look(), resolve(1)) };
  await lazy;
  await (async () => lazy)();
  look();
});
concurrently("for await", async (look) => {
  outer: for await (const _ of count(look)) {
    for await (const number of count(look)) if ((look(), number === 2)) continue outer;
  }
  look();
  for await (const _ of count(look)) break;
  look();
});
concurrently("yield*", async (look) => {
  async function* twice() {
    yield* count(look);
    look();
    yield;
  }
  for await (const _ of twice()) look();
});
concurrently("callbacks", async (look) => {
  for (const later of [setTimeout, setImmediate, queueMicrotask, process.nextTick]) {
    await new Promise((resolve) => later(() => resolve(look())));
  }
});
concurrently("streams", async (look) => {
  const source = new ReadableStream({ pull: (output) => (look(), output.enqueue(1), output.close()) });
  const through = new TransformStream({ transform: (chunk, output) => (look(), output.enqueue(chunk)) });
  await source.pipeThrough(through).pipeTo(new WritableStream({ write: () => void look() }));
  look();
});
concurrently("bound", (look) => {
  const [emitter, snapshot] = [new EventEmitter().on("event", AsyncResource.bind(look)), AsyncLocalStorage.snapshot()];
  storage.run(0, () => [emitter.emit("event"), snapshot(look)]);
});

probe("context of a generator is its caller's", async () => {
  const stores = (async function* () {
    for (;;) {
      try {
        yield storage.getStore();
      } catch {}
    }
  })();
  const steps = [await storage.run(1, () => stores.next()), await storage.run(2, () => stores.next())];
  return [steps, storage.run(3, () => (stores.throw(0), storage.getStore()))];
});

probe("context that is entered", async () => {
  const other = new AsyncLocalStorage();
  await null;
  other.enterWith("entered");
  await sleep(1);
  const seen = [other.getStore(), other.exit(() => other.getStore())];
  other.disable();
  return [...seen, other.getStore()];
});
