// The dashboard while its one controller is paused, and an executor dies.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { ask, cli, kill, screenshot, signal, steps, withPage } from "./rig.mjs";

const PAUSE_MS = 8000;

await withPage({ width: 1200, height: 760 }, async (page) => {
  const [{ executor }, [controller]] = [ask("inspect", "p"), ask("nodes")];
  const node = page.locator(`.node[data-name="${executor}"]`);
  await page.goto(cli("dashboard"));
  await page.getByRole("link", { name: "Cluster" }).click();
  await node.getByText("up", { exact: true }).waitFor();

  signal(controller.name, "SIGSTOP");
  // So that heartbeats are waiting for the controller when it wakes.
  await setTimeout(300);
  kill(executor);
  const paused = setTimeout(PAUSE_MS);
  await steps({
    async "a controller that hangs is reported, and what it said is marked as old"() {
      await page.locator("#problems").getByText("The controller does not answer.").waitFor();
      await page.locator("#racks").getByText(/As of \d+ s ago/).waitFor();
      assert.ok(await node.getByRole("button").isDisabled());
      assert.equal(await page.locator("#summary").textContent(), "");
      await screenshot(page, "paused");
    },

    async "the timeline includes the time for which the leader was paused"() {
      await paused;
      signal(controller.name, "SIGCONT");
      const line = await page.locator(".failover").getByText(/1 of 1 program back in \d+ ms/).textContent();
      assert.ok(Number(line.match(/(\d+) ms/)[1]) >= PAUSE_MS, line);
      await node.getByText("down").waitFor();
      await page.getByText(/As of|does not answer\./).first().waitFor({ state: "hidden" });
    },
  });
});
