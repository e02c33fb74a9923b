// Follows docs/agents/product.md, with one server for the login provider, the shop, the model and the shop's page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { text } from "node:stream/consumers";
import { Network } from "./network.mjs";
import { ask, bundle, withPage } from "./rig.mjs";

const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
let registration, finishAnswer;
const mayFinish = new Promise((resolve) => (finishAnswer = resolve));
const server = createServer(async (request, response) => {
  const body = await text(request);
  const say = (content, finish_reason) => response.write(`data: ${JSON.stringify({ choices: [{ delta: { content }, finish_reason }] })}\n\n`);
  response.setHeader("Connection", "close");
  if (request.url === "/jwks") response.write(JSON.stringify({ keys: [{ ...publicKey.export({ format: "jwk" }), kid: "1" }] }));
  if (request.url === "/webhooks") registration = new URLSearchParams(body);
  if (request.url === "/") response.writeHead(200, { "Content-Type": "text/html" });
  if (request.url === "/v1/chat/completions") {
    response.writeHead(200, { "Content-Type": "text/event-stream" });
    say("You said: ");
    await mayFinish;
    say(JSON.parse(body).messages.at(-1).content, "stop");
    response.write("data: [DONE]\n\n");
  }
  response.end();
});
await once(server.listen(0, "127.0.0.1").unref(), "listening");
const site = `http://127.0.0.1:${server.address().port}`;

const guide = readFileSync(new URL("../../../../docs/agents/product.md", import.meta.url), "utf8");
const blocks = (language) =>
  Array.from(guide.matchAll(new RegExp("```" + language + "\n(.*?)```", "gs")), ([, code]) =>
    code.replaceAll(/https:\/\/(login|shop)\.example\.com/g, site));
const [create, deploy, lookAfter] = blocks("sh");

const [binary, DRIFTWOOD_DIR] = process.argv.slice(2);
const env = { ...process.env, DRIFTWOOD_DIR, OPENAI_API_KEY: "key", PATH: `${dirname(binary)}:${process.env.PATH}` };
const run = (script, cwd) => execFileSync("sh", ["-ec", script], { cwd, env, encoding: "utf8" });
const home = mkdtempSync(join(tmpdir(), "author-"));
const project = join(home, "support");

run(create, home);
const template = readFileSync(join(project, "driftwood.toml"), "utf8").replace(/# (OPENAI_BASE_URL).*/, `$1 = "${site}/v1"`);
writeFileSync(join(project, "driftwood.toml"), [template, ...blocks("toml")].join("\n"));
writeFileSync(join(project, "hooks.go"), blocks("go")[0]);
const trials = run(deploy, project).match(/ws:\S+ticket=\S+/g).map((url) => url.replace("ws", "http"));
assert.deepEqual(ask("ps"), []);

const claims = { ...JSON.parse(blocks("json")[0]), exp: Math.floor(Date.now() / 1000) + 3600 };
function jwt(changes) {
  const parts = [{ alg: "RS256", kid: "1" }, { ...claims, ...changes }];
  const signed = parts.map((it) => Buffer.from(JSON.stringify(it)).toString("base64url")).join(".");
  return `${signed}.${sign("sha256", Buffer.from(signed), privateKey).toString("base64url")}`;
}
const network = await Network.to(trials);
const anchors = network.urls.map((url) => new URL(url).origin);
const ship = async () => (await fetch(registration.get("url"), { method: "POST", body: new URLSearchParams("order=7") })).status;

await withPage({ width: 800, height: 600 }, async (page) => {
  await page.goto(trials[0]);
  await page.waitForSelector("#send:enabled");

  await page.goto(site);
  await page.addScriptTag({ content: bundle(`${blocks("js")[0]}; Object.assign(window, { openChat, resumingFetch: fetch });`) });
  await page.evaluate(({ token, ...rest }) => {
    window.shown = "";
    const show = (event) => (window.shown += event.kind === "text" ? event.text : `[${event.kind}]`);
    window.chat = window.openChat({ ...rest, getToken: async () => token, show });
  }, { anchors, conversation: claims.conversation, token: jwt() });
  let expected = "";
  const untilShown = (more) => page.waitForFunction((all) => window.shown === all, (expected += more));

  await untilShown("[ready]");
  await page.evaluate(() => window.chat.ask("Hello"));
  await untilShown("You said: ");
  network.cut();
  finishAnswer();
  await untilShown("Hello[done]");

  assert.equal(await page.evaluate(async () => (await window.chat.watchOrder()).status), 200);
  assert.deepEqual([registration.get("user"), await ship()], [claims.sub, 200]);
  await untilShown("[user]You said: Order 7 has shipped. Tell me about it.[done]");

  // A page on another origin can read why it is refused, with either `fetch`.
  for (const [name, token, refusal] of [
    [claims.conversation, jwt(), /^403 only the shop/],
    ["another", jwt(), /^403 the JWT's `conversation` is not/],
    ["late", jwt({ conversation: "late", exp: 1000 }), /^401 the JWT has expired/],
  ]) {
    for (const client of ["fetch", "resumingFetch"]) {
      const answer = await page.evaluate(async (it) => {
        const response = await window[it.client](it.url, { method: "POST", headers: { Authorization: `Bearer ${it.token}` } });
        return `${response.status} ${await response.text()}`;
      }, { client, token, url: `${anchors[1]}/apps/support/${encodeURIComponent(name)}/hooks/shipped` });
      assert.match(answer, refusal);
    }
  }
  assert.deepEqual(ask("ps").map((it) => it.name), ["support/trial", `support/${claims.conversation}`]);

  run(lookAfter, project);
  await untilShown("[ready][history]");
  assert.equal(await ship(), 401);
});
rmSync(home, { recursive: true });
