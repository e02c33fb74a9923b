// The app `probe` has a failed program on its second revision, and a third that none runs. It is rolled back to its first from the dashboard.

import assert from "node:assert/strict";
import { ask, cli, screenshot, until, withPage } from "./rig.mjs";

await withPage({ width: 1200, height: 760 }, async (page) => {
  page.on("dialog", (it) => it.accept());
  await page.goto(cli("dashboard"));
  await page.locator("#apps").getByText("1 on revision 2 (failed: 1)").waitFor();
  await page.locator("#apps").getByRole("link", { name: "probe", exact: true }).click();
  await page.locator("#revisions").getByText("3 (current)").waitFor();

  const rollBack = async (name) => {
    await page.getByLabel("Where a rollback goes").selectOption("1");
    await page.getByRole("button", { name, exact: true }).click();
  };
  await rollBack("Roll back");
  await page.locator("#toast").getByText("may misread its state").waitFor();
  await rollBack("Roll back, keeping the state");
  await page.locator("#rollout").getByText("Rollback to revision 1: 1 up to date").waitFor();
  await page.locator("#revisions").getByText("1 (current)").waitFor();
  await screenshot(page, "releases");
  await until(() => assert.equal(ask("inspect", "p").revision, 1));
});
