// The dashboard of a replicated cluster that loses a controller, and then its metadata.

import assert from "node:assert/strict";
import { ask, cli, kill, screenshot, steps, until, withPage } from "./rig.mjs";

await withPage({ width: 1200, height: 760 }, async (page) => {
  const badge = (name) => page.locator(`[data-name="${name}"] .badge`);
  const open = (link) => page.goto(`${link}&cluster`).then(() => page.getByRole("link", { name: "Cluster" }).click());
  const link = cli("dashboard");
  await open(link);

  await steps({
    async "journal, metadata and store nodes are listed"() {
      for (const name of ["journal-0", "metadata-2", "store-1"]) await badge(name).getByText("up").waitFor();
      await screenshot(page, "replicated");
    },

    async "when its controller dies, the page marks what it knows as old and offers the other"() {
      await badge("controller-1").getByText("up").waitFor();
      const controllers = ask("nodes").filter((it) => it.role === "controller");
      const [ours, other] = controllers[1].api_url === new URL(link).origin ? controllers.reverse() : controllers;
      kill(ours.name);
      await page.locator("#controllers").getByText(/As of \d+ s ago/).waitFor();
      const offer = page.locator("#problems").getByRole("link");
      // The card and the problems are fetched apart, and either may be marked first.
      await offer.first().waitFor();
      assert.deepEqual(await offer.allTextContents(), [`Try ${other.name}.`]);
      await screenshot(page, "controller-lost");
      await offer.click();
      await page.getByLabel("Token").waitFor();
      await open(cli("dashboard"));
      await badge(ours.name).getByText("down").waitFor();
    },

    async "with no metadata, every problem is shown, and no node is said to be up now"() {
      await open(cli("dashboard"));
      await badge("executor-0").getByText("up").waitFor();
      ["metadata-0", "metadata-1"].forEach(kill);
      await page.locator("#racks").getByText(/As of/).waitFor();
      kill("executor-0");
      await until(async () => {
        const { problems } = await (await page.waitForResponse("**/v1/status")).json();
        assert.ok(problems.some((it) => it.startsWith("metadata-1 is down")));
        assert.deepEqual(await page.locator("#problems p").allTextContents(), problems);
      });
      await badge("metadata-1").getByText("down").waitFor();
      await page.locator('#racks fieldset:disabled [data-name="executor-0"]').waitFor();
      await page.mouse.wheel(0, 2000);
      await page.waitForFunction(() => scrollY > 100);
      assert.equal((await page.locator("#problems").boundingBox()).y, 0);
      await screenshot(page, "metadata-lost");
    },
  });
});
