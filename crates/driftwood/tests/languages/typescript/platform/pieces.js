// Answers that come in many pieces, at the reader's pace or ahead of it, and stacks across an `await`. See server.js.

import { probeEach, sleep } from "./probes.js";

/** With no `end` the server sends its lines and then waits. */
const lines = async (query, options) => (await fetch(`${process.env.SERVER}/lines?${new URLSearchParams(query)}`, options)).body;
const expected = (count, width = 0) => Array.from({ length: count }, (_, number) => `${number}`.padEnd(width) + "\n").join("");
const ending = (promise) => promise.then(() => "fulfilled", (error) => (typeof error === "string" ? error : error.name));

async function textOf(stream, pause = () => {}) {
  const parts = [];
  for await (const piece of stream) {
    parts.push(piece);
    await pause(parts.length);
  }
  return Buffer.concat(parts).toString();
}

probeEach("pieces", {
  async "to a reader that waits for each"() {
    return (await textOf(await lines({ count: 40, end: "well" }))) === expected(40);
  },
  async "to a reader that falls behind again and again"() {
    const text = await textOf(await lines({ count: 60, width: 50_000, end: "well" }), (count) => count % 7 === 0 && sleep(30));
    return text === expected(60, 50_000);
  },
  async "each has a buffer of the project's, which no later one changes"() {
    const pieces = [];
    for await (const piece of await lines({ count: 20, end: "well" })) pieces.push([piece, `${piece}`]);
    return pieces.every(([piece, text]) => piece instanceof Uint8Array && piece.buffer instanceof ArrayBuffer && `${piece}` === text);
  },
  async "to many reads at once, which settle in order"() {
    const [reader, order] = [(await lines({ count: 20, end: "well" })).getReader(), []];
    const reads = await Promise.all(Array.from({ length: 60 }, (_, number) => reader.read().then((read) => (order.push(number), read))));
    return [`${Buffer.concat(reads.flatMap(({ value }) => (value ? [value] : [])))}` === expected(20), reads.at(-1).done, order.join()];
  },
  async "to one reader after another"() {
    const [body, parts] = [await lines({ count: 20, end: "well" }), []];
    for (let read; !read?.done; ) {
      const reader = body.getReader();
      read = await reader.read();
      parts.push(read.value ?? new Uint8Array());
      reader.releaseLock();
    }
    return `${Buffer.concat(parts)}` === expected(20);
  },
  async "to two branches, of which one is slow or is cancelled"() {
    const [quick, slow] = (await lines({ count: 30, end: "well" })).tee();
    const texts = await Promise.all([textOf(quick), textOf(slow, () => sleep(3))]);
    const [kept, cancelled] = (await lines({ count: 30, end: "well" })).tee();
    const [text] = await Promise.all([textOf(kept), cancelled.cancel()]);
    return [...texts, text].map((it) => it === expected(30));
  },
  async "cancelled during a read"() {
    const reader = (await lines({ count: 1 })).getReader();
    await reader.read();
    return Promise.all([reader.read(), ending(reader.cancel()), ending(reader.closed)]);
  },
  async "aborted during a read"() {
    const controller = new AbortController();
    const reader = (await lines({ count: 1 }, { signal: controller.signal })).getReader();
    await reader.read();
    const endings = [reader.read(), reader.closed].map(ending);
    controller.abort();
    return Promise.all(endings);
  },
  async "aborted by the sink that is given one"() {
    const controller = new AbortController();
    const body = await lines({ count: 30 }, { signal: controller.signal });
    const write = (piece) => void (Buffer.from(piece).includes("29\n") && controller.abort());
    return [await ending(body.pipeTo(new WritableStream({ write }))), await textOf(await lines({ count: 2, end: "well" }))];
  },
  async "cut off"() {
    return ending(lines({ count: 10, end: "badly" }).then(textOf));
  },
});

probeEach("stacks", {
  async "name the async functions that wait, through any kind of promise"() {
    async function innermost() {
      await sleep(1).then(() => Promise.resolve());
      throw new Error("deep");
    }
    async function middle() {
      await sleep(1);
      await innermost();
    }
    async function outermost() {
      await middle();
    }
    return outermost().catch(({ stack }) => stack.match(/\b(innermost|middle|outermost)\b/g));
  },
});
