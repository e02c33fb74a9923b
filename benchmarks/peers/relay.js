// Relays a model's answer to a user through a peer's durable steps.
//
//   node relay.js restate|dbos INDEX
//
// A step takes all the events that have arrived, which is the fair match for Driftwood's group commit.

import { on, once } from "node:events";
import { createServer, get } from "node:http";

/** @typedef {(take: () => Promise<string | null>) => Promise<string | null>} Step */

const [peer, index] = process.argv.slice(2);
/** @type {{ model: string, user: import("node:http").ServerResponse }[]} */
const turns = [];

/** @param {number} turn @param {Step} step */
async function relay(turn, step) {
  const { model, user } = turns[turn];
  const [answer] = await once(get(model), "response");
  const batches = answer.setEncoding("utf8")[Symbol.asyncIterator]();
  const take = async () => (await batches.next()).value ?? null;
  for (let batch; (batch = await step(take)) !== null; ) user.write(batch);
  user.end();
}

/** Each returns a function that runs a turn. @type {Record<string, () => Promise<(turn: number) => Promise<unknown>>>} */
const peers = {
  async restate() {
    // The SDK needs this, and Node has it only from version 22.
    Promise.withResolvers ??= () => {
      const parts = /** @type {any} */ ({});
      parts.promise = new Promise((resolve, reject) => Object.assign(parts, { resolve, reject }));
      return parts;
    };
    const restate = await import("@restatedev/restate-sdk");
    const name = `relay${index}`;
    const run = (/** @type {any} */ context, /** @type {number} */ turn) => relay(turn, (take) => context.run(take));
    const port = await restate.serve({ services: [restate.service({ name, handlers: { run } })], port: 0 });
    await post("http://127.0.0.1:9070/deployments", { uri: `http://127.0.0.1:${port}` });
    return (turn) => post(`http://127.0.0.1:8080/${name}/run`, turn);
  },

  async dbos() {
    const { DBOS } = await import("@dbos-inc/dbos-sdk");
    const run = (/** @type {number} */ turn) => relay(turn, (take) => DBOS.runStep(take, { name: "take" }));
    const workflow = DBOS.registerWorkflow(run, { name: "run" });
    DBOS.setConfig({ name: "relay", systemDatabaseUrl: `postgres://peers@127.0.0.1:9432/relay${index}`, logLevel: "error" });
    await DBOS.launch();
    return workflow;
  },
};

/** @param {string} url @param {unknown} body */
async function post(url, body) {
  const headers = { "content-type": "application/json" };
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(`${url}: ${await response.text()}`);
}

const run = await peers[peer]();
for await (const [request, user] of on(createServer().listen(9100 + Number(index), "127.0.0.1"), "request")) {
  const model = new URL(request.url, "http://relay").searchParams.get("model");
  void run(turns.push({ model, user }) - 1);
}
