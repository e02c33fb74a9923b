// An author finds out from the dashboard what the Go template's agent was asked, and what its model said.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { ask, cli, screenshot, steps, until, urlOf, withPage } from "./rig.mjs";

const MARKUP = "<img src=x onerror=alert(1)>";
const TURNS = 24;

const server = createServer(async (request, response) => {
  const question = (await json(request)).messages.at(-1).content;
  if (question === "fail") return void response.writeHead(400).end('{"error":{"message":"no such model"}}');
  response.setHeader("Content-Type", "text/event-stream");
  const send = (choice) => response.write(`data: ${JSON.stringify({ choices: [{ index: 0, delta: {}, ...choice }] })}\n\n`);
  for (const content of ["You ", "said ", question]) send({ delta: { content } });
  send({ finish_reason: "stop" });
  response.end("data: [DONE]\n\n");
});
await once(server.listen(0, "127.0.0.1").unref(), "listening");
const site = `http://127.0.0.1:${server.address().port}`;

const [binary, dir] = process.argv.slice(2);
const project = join(dir, "agent");
execFileSync(binary, ["new", "--lang", "go", "agent"], { cwd: dir });
const manifest = readFileSync(join(project, "driftwood.toml"), "utf8");
writeFileSync(join(project, "driftwood.toml"), manifest.replace("https://api.openai.com", site).replace(/# (OPENAI_BASE_URL).*/, `$1 = "${site}/v1"`));
cli("build", project);
cli("secret", "set", "OPENAI_API_KEY", "sk-of-the-anchors");
cli("deploy", project);
cli("start", "agent", "--name", "a");

const [user, onlooker] = [0, 1].map(() => new WebSocket(urlOf("a").replace("http", "ws")));
await Promise.all([once(user, "open"), once(onlooker, "open")]);
const asked = () => ask("trace", "a").filter((it) => it.cause === "message" && it.ms !== null);
const questions = [...Array.from({ length: TURNS - 2 }, (_, n) => `question ${n}`), "fail", MARKUP];
for (const [index, question] of questions.entries()) {
  user.send(question);
  await until(() => assert.equal(asked().length, index + 1));
}
const [first, failed, last] = [0, -2, -1].map((index) => asked().at(index).turn);

await withPage({ width: 1200, height: 900 }, async (page) => {
  const turnLink = (number) => page.getByRole("link", { name: `Turn ${number}`, exact: true });
  const part = (title) => page.locator("#turn section", { has: page.getByRole("heading", { name: title, exact: true }) });
  const view = (address) => page.evaluate((hash) => void (location.hash = hash), `#program=a${address}`);
  const readings = [];
  page.on("request", (request) => /\/turns\/\d/.test(request.url()) && readings.push(request.url()));
  await page.goto(cli("dashboard"));

  await steps({
    async "the newest turns come first, and older ones are a page away"() {
      await page.locator("#listing").getByRole("link", { name: "a", exact: true }).click();
      await turnLink(last).waitFor();
      assert.equal(await page.locator("#turns a").first().textContent(), `Turn ${last}`);
      await page.locator("#turns tr", { has: turnLink(failed) }).getByText("1 failed").waitFor();
      assert.equal(await page.locator("#turns rect.failed").count(), 1);
      await screenshot(page, "turns");
      await page.getByRole("link", { name: "Older turns" }).click();
      await turnLink(first).waitFor();
      await page.getByRole("link", { name: "Newest turns" }).click();
    },

    async "a turn shows its input, its call's bodies and the streamed answer as text, and is read once"() {
      await turnLink(last).click();
      await part("Input").getByText(MARKUP).waitFor();
      await page.locator(".call > summary").getByText(`POST ${site}/v1/chat/completions`).click();
      await page.locator(".spoken.text").waitFor();
      assert.equal(await page.locator(".spoken.text").textContent(), `You said ${MARKUP}`);
      await part("Calls").getByText('"content": "question 0"').waitFor();
      assert.match(await part("Output").textContent(), /said/);
      assert.equal(await part("Output").locator(".body").count(), 2, "one box for each user");
      assert.equal(await page.locator("#turn img").count(), 0);
      assert.doesNotMatch(await page.locator("#turn").textContent(), /sk-of-the-anchors/);
      await screenshot(page, "turn");
      for (let round = 0; round < 2; round++) await page.waitForResponse(/\/turns\?/);
      assert.equal(readings.length, 1);
      assert.ok(await page.locator(".spoken.text").isVisible());

      await page.getByRole("link", { name: "Earlier" }).click();
      await page.locator(".call > summary").getByText(/^400/).click();
      await part("Calls").getByText('"message": "no such model"').waitFor();
      await page.setViewportSize({ width: 400, height: 800 });
      assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 400);
    },

    async "a program is forked and rewound from a turn's page"() {
      page.on("dialog", (dialog) => dialog.accept(dialog.defaultValue()));
      await view(`&turn=${last}`);
      await page.locator("#turn-title").getByText(`Turn ${last}`).waitFor();
      await page.getByRole("button", { name: "Fork before this turn" }).click();
      await page.locator("#program-title").getByText(`a-before-${last}`).waitFor();
      assert.ok(ask("inspect", `a-before-${last}`).held);
      await view(`&turn=${failed}`);
      await page.getByRole("button", { name: "Rewind to before this turn" }).click();
      await page.getByText(/^rewind a: done.* with 2 calls/).waitFor();
      await page.locator("#turns tr", { has: turnLink(last) }).getByText("left behind").waitFor();
      await view(`&turn=${last}`);
      await page.getByRole("button", { name: "Fork before this turn" }).waitFor();
      await page.getByRole("button", { name: "Rewind to before this turn" }).waitFor({ state: "detached" });
    },

    async "a turn that is not kept says so, and shows no other"() {
      await view("&turn=9999");
      await page.locator("#turn-caveat").getByText(/^Unknown: /).waitFor();
      assert.equal(await page.locator("#turn-body").textContent(), "");
    },

    async "a long replay shows its progress, and a gap is named"() {
      await page.route(/\/turns\/\d+\?(?!.*reading=)/, (route) => route.fulfill({ status: 202, json: { percent: 40, reading: "r" } }));
      await page.route(/reading=r/, () => {});
      await view(`&turn=${first}`);
      await page.locator('progress[value="40"]').waitFor();
      const missing = [{ first: 1, last: 7, why: "the store has lost them" }];
      await page.route(/\/turns\?/, (route) => route.fulfill({ json: { turns: [], missing, more: false } }));
      await view("");
      await page.locator("#turns").getByText("Turns 1 to 7 are missing: the store has lost them").waitFor();
    },

    async "each provider's events are read"() {
      const spoken = (...events) => page.evaluate(
        async (text) => (await import("/dashboard/streamed.js")).spoken(text).map((it) => `${it.kind}: ${it.text}`),
        events.map((it) => `event: x\r\ndata: ${JSON.stringify(it)}\r\n\r\n`).join("") + 'data: {"cut',
      );
      const expected = ["reasoning: Hm.", "text: Hello, you.", 'tool: add {"a":1}'];
      const chat = (delta) => ({ choices: [{ delta }] });
      const tool = (it) => chat({ tool_calls: [{ function: it }] });
      assert.deepEqual(await spoken(chat({ reasoning_content: "Hm." }), chat({ content: "Hello," }), chat({ content: " you." }), tool({ name: "add" }), tool({ arguments: '{"a":1}' })), expected);
      const said = (type, delta) => ({ type: `response.${type}.delta`, delta });
      assert.deepEqual(await spoken(said("reasoning_summary_text", "Hm."), said("output_text", "Hello, you."), { type: "response.output_item.added", item: { name: "add" } }, said("function_call_arguments", '{"a":1}')), expected);
      const block = (delta) => ({ type: "content_block_delta", delta });
      assert.deepEqual(await spoken(block({ thinking: "Hm." }), block({ text: "Hello, you." }), { type: "content_block_start", content_block: { name: "add" } }, block({ partial_json: '{"a":1}' })), expected);
      const parts = [{ text: "Hm.", thought: true }, { text: "Hello, you." }, { functionCall: { name: "add", args: { a: 1 } } }];
      assert.deepEqual(await spoken({ candidates: [{ content: { parts } }] }), expected);
      assert.deepEqual(await spoken(null, 7, { choices: "none" }, chat({ content: 7 })), []);
    },
  });
});
user.close();
onlooker.close();
