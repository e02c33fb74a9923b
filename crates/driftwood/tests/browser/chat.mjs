// Asks a question, kills the agent's executor in mid-answer, and prints what the page then shows.

import assert from "node:assert/strict";
import { ask, kill, screenshot, urlOf, withPage } from "./rig.mjs";

await withPage({ width: 760, height: 520 }, async (page) => {
  const { executor } = ask("inspect", "agent");
  const sockets = [];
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
});
