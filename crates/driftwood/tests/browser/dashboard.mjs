// An operator's tour of a loaded cluster of three executors.

import assert from "node:assert/strict";
import { ask, cli, kill, screenshot, withPage } from "./rig.mjs";

await withPage({ width: 1200, height: 760 }, async (page) => {
  const node = (name) => page.locator(`.node[data-name="${name}"]`);
  const link = cli("dashboard");

  // Without the right token it shows nothing.
  await page.goto(link.split("#")[0]);
  await page.getByLabel("Token").fill("wrong");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("The token is wrong.").waitFor();
  assert.equal(await page.locator(".node").count(), 0);
  await screenshot(page, "sign-in");

  await page.goto(link);
  const programs = ask("ps");
  await page.locator("#listing a").nth(programs.length - 1).waitFor();
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator("#throughput-now").getByText(/^[1-9]/).waitFor();
  await page.locator("#load-now").getByText(/^\d\.\d\d, fullest executor \d/).waitFor();
  assert.doesNotMatch(page.url(), /token/);

  const { name, executor: victim } = programs[0];
  kill(victim);
  await node(victim).getByText("down").waitFor();
  await page.locator(".failover").getByText(/(\d+) of \1 programs? back in \d+ ms/).waitFor();
  await page.locator(".legend .replay").waitFor();
  await screenshot(page, "overview");

  await page.getByRole("link", { name: "Apps" }).click();
  await page.locator("#listing").getByRole("link", { name, exact: true }).click();
  await page.locator("#incarnations").getByText("lost its executor").waitFor();
  await page.locator("#streams").getByText("user", { exact: true }).waitFor();
  const from = ask("inspect", name).executor;
  const to = ask("nodes").find((it) => it.role === "executor" && ![victim, from].includes(it.name)).name;
  await page.getByLabel("Destination").selectOption(to);
  await page.getByRole("button", { name: "Migrate" }).click();
  await page.getByText(`migrate ${name}: done`).waitFor();
  assert.equal(ask("inspect", name).executor, to);
  await page.locator("#incarnations").getByText("migrated").waitFor();
  await screenshot(page, "program");

  // What a program prints is shown as text, whatever it looks like.
  const markup = "<img src=x> says hello";
  const headers = { "driftwood-offset": String(2 ** 30), "driftwood-next-offset": String(2 ** 30 + markup.length) };
  await page.route("**/logs?*", (route) => route.fulfill({ body: markup, headers }), { times: 1 });
  await page.locator("#logs").getByText(markup).waitFor();

  await page.getByRole("link", { name: "Cluster" }).click();
  page.once("dialog", (dialog) => dialog.accept());
  await node(to).getByRole("button", { name: "drain" }).click();
  await node(to).getByText("drained").waitFor();
  assert.ok(ask("ps").every((program) => program.executor === from));
  await node(to).getByRole("button", { name: "undrain" }).click();
  await node(to).getByText("up", { exact: true }).waitFor();

  await page.setViewportSize({ width: 400, height: 800 });
  await page.emulateMedia({ colorScheme: "dark" });
  await screenshot(page, "phone");
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 400);
});
