"""Work on an object that two requests share runs in the first one's AsyncLocalStorage context.

Promise 41: a program computes what the same source does natively.

What shows: Bob's write to a stream that Alice made, his `return()` of a generator that she began,
and a timer of hers that he refreshes all run as Alice. In Node they run as Bob.

Takes about 60 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import { AsyncLocalStorage } from "node:async_hooks";

const user = new AsyncLocalStorage();
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function main() {
  const sink = { write: () => console.log("stream", user.getStore()) };
  const writer = user.run("alice", () => new WritableStream(sink)).getWriter();
  await sleep(1);
  await user.run("bob", () => writer.write(1));

  const steps = (async function* () {
    try {
      yield 1;
    } finally {
      console.log("generator", user.getStore());
    }
  })();
  await user.run("alice", () => steps.next());
  await user.run("bob", () => steps.return());

  let firings = 0;
  const fire = () => firings++ && console.log("timer", user.getStore());
  const timer = user.run("alice", () => setTimeout(fire, 1));
  await sleep(50);
  user.run("bob", () => timer.refresh());
}
main();
"""
NODES = {"stream": "bob", "generator": "bob", "timer": "bob"}

if wrong := compare(project({"main.js": SOURCE}), NODES):
    broken("; ".join(wrong))
held("each ran in its caller's context")
