// Finding one program among as many as the argument says.

import assert from "node:assert/strict";
import { argument, cli, screenshot, withPage } from "./rig.mjs";

const MARKUP = "<img src=x onerror=alert(1)>";
const link = new URL(cli("dashboard"));
const headers = { authorization: `Bearer ${new URLSearchParams(link.hash.slice(1)).get("token")}` };
const nameOf = (index) => `p${String(index).padStart(6, "0")}`;

async function start(program) {
  const body = JSON.stringify({ ...program, request: program.name });
  for (;;) {
    const answer = await fetch(new URL("/v1/programs", link), { method: "POST", headers, body });
    const text = await answer.text();
    if (answer.ok) return;
    assert.ok([429, 503].includes(answer.status), text);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

const indexes = Array(Number(argument)).keys();
await Promise.all(
  Array.from({ length: 16 }, async () => {
    for (const index of indexes) await start({ app: "brief", name: nameOf(index) });
  }),
);
await start({ app: "broken", name: `broken/${MARKUP}`, labels: { team: "red", note: MARKUP } });

await withPage({ width: 1200, height: 760 }, async (page) => {
  const row = (name) => page.locator("#listing").getByRole("link", { name, exact: true });
  const showsOnly = async (name) => {
    await page.waitForFunction((name) => [...document.querySelectorAll("#listing a")].map((it) => it.textContent).join() === name, name);
  };
  let largest = 0;
  page.on("response", (it) => it.url().includes("/v1/") && (largest = Math.max(largest, it.headers()["content-length"])));

  await page.goto(`${link.origin}/#token=${cli("token", "create", "--role", "read")}`);
  await page.locator("#problems").getByText(`${MARKUP} is failed`).waitFor();
  await page.locator("#apps").getByText(`${Number(argument).toLocaleString("en-US")} exited`).waitFor();
  await screenshot(page, "table");
  await page.getByRole("link", { name: "Next page" }).click();
  await row(nameOf(98)).waitFor();
  assert.equal(await page.locator("#listing a").count(), 50);

  await page.getByLabel("Search").fill(nameOf(argument - 1).slice(1));
  await showsOnly(nameOf(argument - 1));
  await page.getByLabel("Search").fill("team=red");
  await showsOnly(`broken/${MARKUP}`);
  await page.getByLabel("State").selectOption("running");
  await page.getByText("No program matches.").waitFor();
  await page.locator("#apps").getByText("1 failed").click();
  await row(`broken/${MARKUP}`).click();
  await page.locator("#program-title").getByText(MARKUP).waitFor();
  await page.locator("#logs-caveat").getByText("takes the role").waitFor();

  assert.equal(await page.locator("img").count(), 0);
  assert.ok(largest < 50_000, `an answer had ${largest} bytes`);
});
