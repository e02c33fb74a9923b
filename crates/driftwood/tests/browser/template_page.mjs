// The page and the program that `driftwood new` writes, in the language that the argument names, with a model that
// says only what it is told to.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { EventEmitter, on, once } from "node:events";
import { copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { Network } from "./network.mjs";
import { argument as language, cli, inTime, screenshot, steps, until, urlOf, withPage } from "./rig.mjs";

const model = new EventEmitter();
const calls = on(model, "call");
const server = createServer(async (request, response) => model.emit("call", (await json(request)).messages, response));
await once(server.listen(0, "127.0.0.1").unref(), "listening");
const site = `http://127.0.0.1:${server.address().port}`;

async function nextCall() {
  const { value: [messages, response] } = await inTime(calls.next(), "the model is called");
  response.setHeader("Connection", "close").setHeader("Content-Type", "text/event-stream");
  const send = (choice) => response.write(`data: ${JSON.stringify({ choices: [{ index: 0, delta: {}, ...choice }] })}\n\n`);
  const say = (content) => send({ delta: { content } });
  const finish = (content, finish_reason = "stop") => [say(content), send({ finish_reason }), response.end("data: [DONE]\n\n")];
  return { messages, response, say, finish };
}

const [binary, dir] = process.argv.slice(2);
const project = join(dir, "agent");
execFileSync(binary, ["new", "--lang", language, "agent"], { cwd: dir });
if (language === "typescript") copyFileSync(new URL("../../../../deps/guests/package-lock.json", import.meta.url), join(project, "package-lock.json"));
const manifest = readFileSync(join(project, "driftwood.toml"), "utf8");
writeFileSync(join(project, "driftwood.toml"), manifest.replace("https://api.openai.com", site).replace(/# (OPENAI_BASE_URL).*/, `$1 = "${site}/v1"`));
cli("build", project);
cli("secret", "set", "OPENAI_API_KEY", "key");
cli("deploy", project);

const box = (page) => page.getByLabel("Your message");
const isReady = (page) => page.getByRole("status").getByText("Connected").waitFor();

async function ask(page, question) {
  await box(page).fill(question);
  await box(page).press("Enter");
}

// Each bubble and mark, in order, as [class, text].
async function shows(page, ...expected) {
  const read = () => page.$$eval(".user, .assistant, .error, .stopped", (all) =>
    all.map((it) => [it.className, (it.querySelector("summary") ?? it).textContent]).filter(([, text]) => text));
  await until(async () => assert.deepEqual(await read(), expected.flat()));
}

const turn = (question, answer, ...marks) => [["user", question], ...(answer ? [["assistant", answer]] : []), ...marks];
const [FAILED, STOPPED] = [["error", "This answer failed."], ["stopped", "Stopped."]];

await withPage({ width: 760, height: 520 }, async (page) => {
  let [programs, name] = [0, ""];
  async function begin(through = async (url) => url) {
    cli("start", "agent", "--name", (name = `p${++programs}`));
    await page.goto(await through(urlOf(name)));
    await isReady(page);
  }

  await steps({
    async "a reload before the first token leaves the answer under its question"() {
      await begin();
      await ask(page, "<b>One</b>?");
      const call = await nextCall();
      await page.reload();
      await shows(page, turn("<b>One</b>?"));
      call.finish("<img src=x>");
      await shows(page, turn("<b>One</b>?", "<img src=x>"));
    },

    async "two tabs that ask at once each see both answers under their questions"() {
      let network;
      await begin(async (url) => (network = await Network.to([url])).urls[0]);
      const tab = await page.context().newPage();
      await tab.goto(urlOf(name));
      await isReady(tab);
      // The first tab hears of the other's question only after it has sent its own.
      network.hold();
      await ask(tab, "First?");
      const first = await nextCall();
      await ask(page, "Second?");
      network.release();
      first.finish("A.");
      (await nextCall()).finish("B.");
      for (const it of [page, tab]) await shows(it, turn("First?", "A."), turn("Second?", "B."));
      await tab.close();
    },

    async "an answer that is not whole is marked, also after a reload, and is logged"() {
      await begin();
      const turns = [];
      for (const [question, fail] of Object.entries({
        "Reset?": ({ response }) => response.destroy(),
        "Closed?": ({ response }) => response.end(),
        "Too long?": ({ finish }) => finish("", "length"),
      })) {
        await ask(page, question);
        const call = await nextCall();
        call.response.useChunkedEncodingByDefault = question !== "Closed?";
        call.say("Half");
        await shows(page, ...turns, turn(question, "Half"));
        fail(call);
        turns.push(turn(question, "Half", FAILED));
        await shows(page, ...turns);
        await isReady(page);
      }
      await ask(page, "Refused?");
      const { messages, response } = await nextCall();
      assert.deepEqual([...new Set(messages.map((it) => it.role))], ["user", "assistant"]);
      response.writeHead(401, { "Content-Type": "application/json" }).end('{"error": {"message": "Incorrect API key"}}');
      await shows(page, ...turns, turn("Refused?", "", FAILED));
      await page.reload();
      await shows(page, ...turns, turn("Refused?", "", FAILED));
      await isReady(page);
      await page.locator("summary").last().click();
      await page.getByText("Incorrect API key").waitFor();
      await screenshot(page, `${language}-failures`);
      await until(() => assert.equal(cli("logs", name).match(/the answer failed/g)?.length, 4));
      assert.match(cli("logs", name), /Incorrect API key/);
    },

    async "an answer without a finish_reason is whole by its framing or its [DONE]"() {
      await begin();
      const turns = [];
      for (const [question, isChunked, end] of [
        ["Framed?", true, ""],
        ["Done?", false, "data: [DONE]\n\n"],
        ["Both?", true, "data: [DONE]\n\n"],
      ]) {
        await ask(page, question);
        const call = await nextCall();
        call.response.useChunkedEncodingByDefault = isChunked;
        call.say("All");
        turns.push(turn(question, "All"));
        await shows(page, ...turns);
        call.response.end(end);
        await isReady(page);
        await shows(page, ...turns);
      }
    },

    async "a long question is answered, and one that is too long stays in the box"() {
      await begin();
      const question = "A long paste. ".repeat(3000);
      await ask(page, question);
      const call = await nextCall();
      assert.equal(call.messages[0].content, question);
      call.finish("Read.");
      await shows(page, turn(question, "Read."));
      await until(async () => assert.ok(await page.$eval("main", (it) => it.scrollTop > 0 && it.scrollHeight - it.scrollTop - it.clientHeight < 2)));
      await isReady(page);
      await box(page).evaluate((it) => {
        it.value = "€€€€€€€€€ ".repeat(38_000);
        it.dispatchEvent(new Event("input"));
        it.form.requestSubmit();
      });
      assert.match(await box(page).evaluate((it) => it.validationMessage), /1 MiB/);
      await shows(page, turn(question, "Read."));
    },

    async "an answer can be stopped, before its first token too"() {
      await begin();
      const turns = [];
      for (const said of ["", "Once upon a time"]) {
        await box(page).fill("Tell me a story.");
        await page.getByRole("button", { name: "Send" }).click();
        const call = await nextCall();
        const hungUp = once(call.response, "close");
        if (said) call.say(said);
        await shows(page, ...turns, turn("Tell me a story.", said));
        await page.getByRole("status").getByText("Answering").waitFor();
        await page.getByRole("button", { name: "Stop" }).click();
        turns.push(turn("Tell me a story.", said, STOPPED));
        await shows(page, ...turns);
        await inTime(hungUp, "the model's connection is closed");
      }
      await page.reload();
      await shows(page, ...turns);
      await ask(page, "And another?");
      const call = await nextCall();
      await page.setViewportSize({ width: 380, height: 640 });
      await page.emulateMedia({ colorScheme: "dark" });
      await screenshot(page, `${language}-phone`);
      call.finish("No.");
      await shows(page, ...turns, turn("And another?", "No."));
    },

    async "a lost network is shown, and the answer then goes on"() {
      let network;
      await begin(async (url) => (network = await Network.to([url])).urls[0]);
      await ask(page, "Still there?");
      const call = await nextCall();
      network.goOffline();
      network.cut();
      await page.getByRole("status").getByText("Reconnecting").waitFor();
      call.finish("Yes.");
      network.goOnline();
      await shows(page, turn("Still there?", "Yes."));
      await isReady(page);
    },
  });
});
