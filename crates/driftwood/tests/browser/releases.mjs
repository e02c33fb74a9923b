// The app `probe` has a failed program on its second revision, and a third that none runs. It is rolled back to its first from the dashboard,
// and then gets a canary.

import assert from "node:assert/strict";
import { mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { argument, ask, cli, screenshot, until, withPage } from "./rig.mjs";

function deployCanary(code) {
  const project = mkdtempSync(join(tmpdir(), "canary-"));
  writeFileSync(join(project, "driftwood.toml"), `name = "probe"\nmodule = "${argument}"\nenv.CODE = "${code}"`);
  cli("deploy", project, "--canary", "0.01%");
}

await withPage({ width: 1200, height: 760 }, async (page) => {
  const asked = [];
  let meanwhile = () => {};
  page.on("dialog", (it) => {
    asked.push(it.message());
    meanwhile();
    it.accept();
  });
  await page.goto(cli("dashboard"));
  await page.locator("#apps").getByText("1 on revision 2 (failed: 1)").waitFor();
  await page.locator("#apps").getByRole("link", { name: "probe", exact: true }).click();
  await page.locator("#revisions").getByText("3 (current)").waitFor();

  await page.locator("#listing").getByRole("row", { name: /^p probe 2 failed/ }).waitFor();

  const press = (name) => page.getByRole("button", { name, exact: true }).click();
  const rollBack = async (name) => {
    await page.getByLabel("Where a rollback goes").selectOption("1");
    await press(name);
  };
  await page.getByLabel("Where a rollback goes").getByText("the revision before, which is 2").waitFor({ state: "attached" });
  await press("Roll back");
  assert.match(asked.at(-1), /to revision 2\?/);
  await rollBack("Roll back");
  await page.locator("#toast").getByText(/may misread its state\s+use “Roll back, keeping the state”/).waitFor();
  await rollBack("Roll back, keeping the state");
  await page.locator("#toast").getByText("programs are being given revision 1").waitFor();
  await page.locator("#rollout").getByText("Rollback to revision 1: 1 up to date").waitFor();
  await page.locator("#revisions").getByText("1 (current)").waitFor();
  await screenshot(page, "releases");
  await until(() => assert.equal(ask("inspect", "p").revision, 1));

  deployCanary("seen");
  await page.locator("#revisions").getByText("4 (current)").waitFor();
  meanwhile = () => deployCanary("unseen");
  await press("Promote");
  await page.locator("#toast").getByText("revision 5, and not 4").waitFor();
  assert.ok(ask("apps")[0].rollout.kind.canary);

  // A refresh that changes the menu leaves the operator's choice.
  const menu = page.getByLabel("Where a rollback goes");
  await menu.getByText("to revision 4").waitFor({ state: "attached" });
  await menu.selectOption("1");
  deployCanary("later");
  await menu.getByText("to revision 5").waitFor({ state: "attached" });
  assert.equal(await menu.inputValue(), "1");
});
