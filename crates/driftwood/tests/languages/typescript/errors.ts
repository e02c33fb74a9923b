// Fails in each way that must show. The test finds the lines of the errors by their messages.

import "node:async_hooks";
import { spawn } from "node:child_process";
import { createCipheriv } from "node:crypto";

import { snap } from "fragile";

const unsupported = [
  () => new Date().toLocaleString("en-US", { timeZone: "Asia/Atlantis" }),
  () => (1.5).toLocaleString("de-DE"),
  () => (1.5).toLocaleString("en-US", { style: "percent" }),
  () => "ä".localeCompare("z", "sv"),
  () => spawn("ls"),
  () => createCipheriv("aes-128-ecb", "0123456789abcdef", null),
];
for (const use of unsupported) {
  try {
    console.log(`wrongly gave ${use()}`);
  } catch (error) {
    console.log(`refused: ${(error as Error).message}`);
  }
}

async function forgotten(text: Promise<string>) {
  (await text)
    .split(await text)
    .map(() => { throw new RangeError("nobody waits for this"); });
}
forgotten(Promise.resolve("text"));

const caughtSoon = Promise.reject(new Error("is caught in time"));
await null;
caughtSoon.catch(() => {});

setTimeout(() => {
  throw new TypeError("thrown by a timer");
});

setTimeout(snap);

process.on("beforeExit", () => {
  process.on("unhandledRejection", (reason) => console.log(`told of ${reason}`));
  Promise.reject("the last");
});
