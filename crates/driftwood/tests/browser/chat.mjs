// Asks a question, and in mid-answer kills the agent's executor and anchor, takes the network away and
// reloads a second tab. Prints what the page then shows.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { Network } from "./network.mjs";
import { ask, kill, screenshot, urlsOf, withPage } from "./rig.mjs";

await withPage({ width: 760, height: 520 }, async (page) => {
  const { executor } = ask("inspect", "agent");
  const network = await Network.to(urlsOf("agent"));
  const tab = await page.context().browser().newPage();
  await tab.goto(urlsOf("agent")[1]);
  await tab.getByText("connected since").waitFor();
  await page.goto(`${network.urls[0]}#${network.urls[1]}`);
  await page.getByLabel("Your message").fill("Roll a die and tell me a story.");
  await page.getByRole("button", { name: "Send" }).click();

  const answer = page.locator("p.text");
  const ending = /and the number \d+\.$/;
  await answer.getByText("This is question").waitFor();
  // A new connection would begin the page again, without this very element.
  const bubble = await answer.elementHandle();
  kill(executor);
  kill("anchor-0");
  await answer.getByText("the die came up").waitFor();
  network.goOffline();
  const tenSeconds = setTimeout(10_000);
  assert.doesNotMatch(await answer.textContent(), ending, "the faults came too late to prove anything");
  await tab.reload();
  await page.getByText("waiting for the network").waitFor();
  await tenSeconds;
  network.goOnline();

  await answer.getByText(ending).waitFor();
  await page.getByText("connected since").waitFor();
  await screenshot(page, "chat");
  assert.ok(await bubble.evaluate((it) => it.isConnected));
  assert.notEqual(ask("inspect", "agent").executor, executor);
  await tab.getByText(ending).waitFor();
  assert.equal(await tab.locator("main").textContent(), await page.locator("main").textContent());
  console.log(`${await page.locator("p.tool").textContent()}\n${await answer.textContent()}`);
});
