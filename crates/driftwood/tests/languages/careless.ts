// Drops what it should close, and handles no rejection. fetch.rs answers.

// Beside a large heap the collector seldom runs by itself.
const kept = Array.from({ length: 300_000 }, (_, at) => ({ at }));
const { signal } = new AbortController();
process.on("unhandledRejection", () => {});

const unread = await fetch("http://model/endless", { signal });
for (let count = 0; kept.length > 0; count++) {
  const { status } = await fetch("http://model/endless", { signal });
  if (status !== 200) throw new Error(`request ${count} got a ${status}`);
  for (let rejected = 0; rejected < 30; rejected++) void Promise.reject(new Error("unhandled"));
  if (count !== 1000) continue;
  let length = 0;
  for await (const piece of unread.body!) if ((length += piece.length) === 32) break;
}

export {};
