// The app `probe` has a failed program on its second revision, and is rolled back from the dashboard.

import assert from "node:assert/strict";
import { ask, cli, screenshot, until, withPage } from "./rig.mjs";

await withPage({ width: 1200, height: 760 }, async (page) => {
  page.on("dialog", (it) => it.accept());
  await page.goto(cli("dashboard"));
  await page.locator("#apps").getByText("1 on 2 (failed: 1)").waitFor();
  await page.locator("#apps").getByRole("link", { name: "probe", exact: true }).click();
  await page.locator("#revisions").getByText("2 (current)").waitFor();

  await page.getByRole("button", { name: "Roll back", exact: true }).click();
  await page.locator("#toast").getByText("may misread its state").waitFor();
  await page.getByRole("button", { name: "Roll back, keeping the state" }).click();
  await page.locator("#rollout").getByText("Rollback to revision 1: 1 up to date").waitFor();
  await page.locator("#revisions").getByText("1 (current)").waitFor();
  await screenshot(page, "releases");
  await until(() => assert.equal(ask("inspect", "p").revision, 1));
});
