// Asks a question, kills the agent's executor in mid-answer, and prints what the page then shows.
// Then has the page find out by itself that its anchor is gone.

import assert from "node:assert/strict";
import { ask, kill, screenshot, signal, urlOf, withPage } from "./rig.mjs";

await withPage({ width: 760, height: 520 }, async (page) => {
  const { executor } = ask("inspect", "agent");
  const sockets = [];
  await page.clock.install();
  page.on("websocket", (socket) => sockets.push(socket));
  await page.goto(urlOf("agent"));
  await page.getByLabel("Your message").fill("Roll a die and tell me a story.");
  await page.getByRole("button", { name: "Send" }).click();

  const answer = page.locator("p.text");
  const ending = /and the number \d+\.$/;
  await answer.getByText("the die came up").waitFor();
  kill(executor);
  assert.doesNotMatch(await answer.textContent(), ending, "the kill came too late to prove anything");
  await answer.getByText(ending).waitFor();
  await screenshot(page, "chat");

  assert.notEqual(ask("inspect", "agent").executor, executor);
  assert.deepEqual(sockets.map((socket) => socket.isClosed()), [false]);
  console.log(`${await page.locator("p.tool").textContent()}\n${await answer.textContent()}`);

  // A quiet program answers the heartbeat, and the socket stays.
  const story = await answer.textContent();
  const pong = sockets[0].waitForEvent("framereceived", ({ payload }) => payload.includes("pong"));
  await page.clock.fastForward(26_000);
  await pong;
  assert.equal(sockets.length, 1);

  // An anchor that stands still sends no close, just like one whose machine has vanished.
  signal("anchor-0", "SIGSTOP");
  while (!(await page.getByText("reconnecting").isVisible())) await page.clock.fastForward(10_000);
  signal("anchor-0", "SIGCONT");
  await page.getByText("connected since").waitFor();
  await answer.getByText(ending).waitFor();
  assert.equal(await answer.textContent(), story);
  assert.equal(sockets.length, 2);
});
