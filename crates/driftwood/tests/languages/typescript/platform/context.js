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
concurrently("thenables that the engine is handed", async (look) => {
  const lazy = { then: (resolve) => (look(), resolve(1)) };
  const ways = [
    () => sleep(1).then(() => lazy),
    () => Promise.reject().catch(() => lazy),
    () => sleep(1).finally(() => lazy),
    () => Promise.resolve(lazy),
    () => Promise.all([lazy, lazy]),
    () => new Promise((resolve) => setTimeout(resolve, 1, lazy)),
    () => ((Alias) => new Alias((resolve) => resolve(lazy)))(Promise),
    () => Promise.resolve({ then: (resolve) => resolve(lazy) }),
    () => (async function* () { yield lazy; })().next(),
    async () => { for await (const _ of [lazy, lazy]) look(); },
  ];
  for (const way of ways) await way();
});
concurrently("generators that are asked ahead", async (look) => {
  const numbers = count(look);
  await Promise.all([numbers.next(), numbers.next(), numbers.return()]);
  async function* returning() {
    try {
      return sleep(1);
    } finally {
      look();
    }
  }
  await returning().next();
});
concurrently("functions that share a name", async (look) => {
  var first = [twice(), await null, look()];
  function twice() {}
  function twice() { look(); }
  function first() {}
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

probe("context of a delegating generator is its caller's", async () => {
  async function* stores() {
    for (const _ of [1, 2]) yield storage.getStore();
  }
  const outer = (async function* () {
    yield* stores();
    yield storage.getStore();
  })();
  return [await storage.run(1, () => outer.next()), await storage.run(2, () => outer.next()), await storage.run(3, () => outer.next())];
});

probe("context in the patterns of a loop and of a handler", () =>
  storage.run("mine", async () => {
    const seen = [];
    for await (const { who = storage.getStore(), other = await 1 } of [{}, {}]) seen.push(who, other);
    for await ([seen[4] = storage.getStore()] of [[]]);
    try {
      await Promise.reject({});
    } catch ({ who = storage.getStore() }) {
      seen.push(who);
    }
    return seen;
  }),
);

probe("context is not left to the next job", async () => {
  // The build cannot rewrite this.
  const unseen = new Function("ready, look", "return (async () => (await ready, look()))()");
  const ready = sleep(1);
  const others = [async () => void (await ready), async () => (await ready, await sleep(1)), async () => { for await (const _ of [ready, ready]); }];
  const seen = others.map((other) => (storage.run("another's", other), unseen(ready, () => storage.getStore())));
  return Promise.all(seen);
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

const settle = async () => {
  for (let tasks = 0; tasks < 4; tasks++) await new Promise(setImmediate);
};

/** Users take turns at a stream, in an order that follows from `seed`. Returns whom each callback ran as. */
async function shareStream(seed) {
  const draw = (count) => ((seed = (seed * 48271) % 2147483647) >>> 4) % count;
  const [seen, isSlow, highWaterMark] = [{}, draw(2), draw(3)];
  const noting = (name, work) => (...args) => ((seen[name] ??= []).push(storage.getStore()), work?.(...args), isSlow && new Promise(setImmediate));
  const source = () => new ReadableStream({ pull: noting("pull", (output) => output.enqueue(1)), cancel: noting("cancel") }, { highWaterMark });
  const through = () => new TransformStream({ transform: noting("transform", (it, output) => output.enqueue(it)), flush: noting("flush") }, {}, { highWaterMark });
  const sink = () => new WritableStream({ write: noting("write"), close: noting("close") });
  const pipe = ({ readable, writable }) => (storage.run("piper", () => readable.pipeTo(sink())), { writable });
  const kinds = [() => ({ readable: source() }), () => ({ writable: sink() }), through, () => pipe(through()), () => ({ readable: source().pipeThrough(through()) })];
  const { readable, writable } = storage.run("maker", kinds[draw(kinds.length)]);
  const [reader, writer] = [readable?.getReader(), writable?.getWriter()];
  for (const user of [1, 2, 3, 4, undefined, "last"]) {
    if (draw(3)) await settle();
    const [read, write] = user === "last" ? ["cancel", "close"] : ["read", "write"];
    storage.run(user, () => (writer && (!reader || draw(2)) ? writer[write](1) : reader[read]()).catch(() => {}));
  }
  for (let round = 0; round < 4; round++) await settle();
  return Object.entries(seen).sort();
}

for (let seed = 1; seed <= 40; seed++) probe(`context of a shared stream, ${seed}`, () => shareStream(seed * 7919));

probe("context of a shared generator that is ended", async () => {
  const seen = [];
  async function* steps() {
    try {
      yield;
      await sleep(1);
      yield;
    } finally {
      seen.push(storage.getStore());
      await null;
      seen.push(storage.getStore());
    }
  }
  const delegating = async function* () {
    try {
      yield* steps();
    } finally {
      seen.push(storage.getStore());
    }
  };
  const looping = async function* () {
    for await (const _ of steps()) yield;
  };
  const lazy = { then: (resolve) => resolve(seen.push(storage.getStore())) };
  const endings = [(it) => it.return(), (it) => it.return(sleep(1)), (it) => it.return(lazy), (it) => it.throw()];
  for (const begin of [steps, delegating, looping]) {
    for (const [end, ender, isBusy] of endings.flatMap((end) => [[end, "bob"], [end, undefined], [endings[0], "bob", true]])) {
      const shared = begin();
      await storage.run("alice", () => shared.next());
      if (isBusy) storage.run("carol", () => shared.next());
      await storage.run(ender, end, shared).catch(() => {});
      seen.push(storage.getStore() ?? "|");
    }
  }
  return seen.join();
});

probe("context of a timer that is refreshed", async () => {
  let handleFiring;
  const firing = () => new Promise((resolve) => (handleFiring = resolve));
  const timer = storage.run("alice", () => setTimeout(() => handleFiring(storage.getStore()), 1));
  storage.run("while it is pending", () => timer.refresh());
  const first = await firing();
  await settle();
  storage.run("once it has fired", () => timer.refresh());
  return [first, await firing()];
});

concurrently("subclasses of Promise", async (look) => {
  const lazy = { then: (resolve) => (look(), resolve(1)) };
  class Plain extends Promise {}
  class Own extends Plain {
    constructor(executor, label) {
      super(executor);
      this.label = label;
    }
  }
  for (const Class of [Plain, Own]) {
    const made = new Class((resolve) => setTimeout(resolve, 1, lazy), "label");
    await made.then(() => lazy);
    await Class.resolve(lazy);
    if (made instanceof Class && made instanceof Promise && made.then() instanceof Class && Class.resolve(made) === made) look();
  }
});
