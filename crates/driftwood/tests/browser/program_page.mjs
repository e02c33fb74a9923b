// A program's page shows, and acts on, only the program that it names. `talker` has printed 200 coloured lines
// and a last one. The others are probes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { ask, cli, kill, screenshot, steps, until, urlOf, withPage } from "./rig.mjs";

await withPage({ width: 1200, height: 760 }, async (page) => {
  const link = cli("dashboard");
  const migrate = page.getByRole("button", { name: "Migrate" });
  const view = (name) => page.evaluate((hash) => void (location.hash = hash), `#${new URLSearchParams({ program: name })}`);
  const listed = (...names) => until(async () => assert.deepEqual(await page.locator("#listing a").allTextContents(), names));
  const LONG = `Long-${"n".repeat(55)}`;
  await page.goto(link);

  await steps({
    async "a name that does not exist has no actions"() {
      await view("first");
      await migrate.waitFor();
      await view("nobody");
      await page.locator("#program").getByText("No program has this name.").waitFor();
      assert.equal(await migrate.count(), 0);
      assert.doesNotMatch(await page.locator("#program").textContent(), /first|executor-/);
    },

    async "nor has a program that is removed"() {
      cli("start", "probe", "--name", "brief");
      await view("brief");
      await page.locator("#program-title").getByText("running").waitFor();
      cli("stop", "brief");
      cli("rm", "brief");
      await page.locator("#program").getByText("No program has this name.").waitFor();
      assert.equal(await migrate.count(), 0);
    },

    async "output opens at its end and follows, with times and without colour codes"() {
      await view("talker");
      async function isInView(text) {
        await text.waitFor();
        const [pane, line] = [await page.locator("#logs").boundingBox(), await text.boundingBox()];
        assert.ok(line.y >= pane.y && line.y + line.height <= pane.y + pane.height + 1);
      }
      await isInView(page.locator("#logs").getByText("the last line"));
      assert.deepEqual(await page.locator("#logs span").allTextContents(), [...Array(200).fill("a red word"), "the last line"]);
      assert.equal(await page.locator("#logs time").count(), 201);
      await screenshot(page, "output");

      const headers = { "driftwood-offset": String(2 ** 30), "driftwood-next-offset": String(2 ** 30 + 60) };
      await page.route("**/logs?*", (route) => route.fulfill({ body: "later\n".repeat(10), headers }), { times: 1 });
      await isInView(page.locator("#logs").getByText("later").nth(9));
    },

    async "a search ignores case, a held program is marked, and a long name leaves room"() {
      cli("fork", "first", "--name", LONG);
      await page.getByRole("link", { name: "Apps" }).click();
      await page.getByLabel("Search").fill("lONG");
      await listed(LONG);
      await page.locator("#listing").getByText("held").waitFor();
      await page.setViewportSize({ width: 400, height: 760 });
      const state = await page.locator("#listing .badge").first().boundingBox();
      assert.ok(state.x + state.width <= 400);
      await screenshot(page, "narrow-table");
      await page.setViewportSize({ width: 1200, height: 760 });
    },

    async "a cordoned executor is marked, and older events can be seen"() {
      for (let round = 0; round < 15; round++) ["uncordon", "cordon"].forEach((verb) => cli(verb, "executor-1"));
      await page.getByRole("link", { name: "Cluster" }).click();
      await page.locator('[data-name="executor-1"]').getByText("cordoned").waitFor();
      await page.getByRole("link", { name: "Older events" }).click();
      await page.locator("#events").getByText("started on").first().waitFor();
      const subject = await page.locator("#events").getByText(LONG).first().boundingBox();
      assert.ok(subject.width <= 384, `a name takes ${subject.width} px of the events`);
      cli("uncordon", "executor-1");
    },

    async "a new tab needs no token, and a pasted one may have spaces"() {
      const { origin, hash } = new URL(link);
      const tab = await page.context().newPage();
      await tab.goto(`${origin}/#program=first`);
      await tab.getByRole("button", { name: "Migrate" }).waitFor();
      await tab.close();

      const stranger = await page.context().browser().newPage();
      await stranger.goto(origin);
      const token = hash.split("=")[1];
      for (const [typed, shown] of [[`“${token}”`, "curly quote"], [`  ${token} `, "led by"]]) {
        await stranger.getByLabel("Token").fill(typed);
        await stranger.getByRole("button", { name: "Sign in" }).click();
        await stranger.getByText(shown).waitFor();
      }
      await stranger.close();
    },

    async "a recovering program does not show another's connections"() {
      const { executor: kept } = ask("inspect", "first");
      const lost = ask("nodes").find((it) => it.role === "executor" && it.name !== kept).name;
      cli("cordon", kept);
      cli("start", "probe", "--name", "second");
      const user = new WebSocket(urlOf("first").replace("http", "ws"));
      await once(user, "open");
      await view("first");
      await page.locator("#streams").getByText("user", { exact: true }).waitFor();

      // A failover is over in a moment, so the page is kept at the answer that it got meanwhile.
      const answer = { ...ask("inspect", "second"), state: "recovering", executor: null };
      await page.route("**/v1/programs/second", (route) => route.fulfill({ json: answer }));
      kill(lost);
      await view("second");
      await page.locator("#program-title").getByText("recovering").waitFor();
      const shown = await page.locator("#streams").textContent();
      user.close();
      assert.equal(shown, "Unknown while it is recovering.");
    },
  });
});
