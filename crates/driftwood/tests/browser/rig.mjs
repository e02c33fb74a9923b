// What the scripts need: a page in Chromium, and commands for the cluster.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const TIMEOUT_MS = 60_000;
const OFFLINE = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"];

const [binary, dir, deps, screenshots] = process.argv.slice(2);
export const argument = process.argv[6];
const require = createRequire(join(deps, "package.json"));

export const cli = (...args) => execFileSync(binary, ["--dir", dir, ...args], { encoding: "utf8" }).trim();
export const ask = (...args) => JSON.parse(cli(...args, "--json"));
export const screenshot = (page, name) => page.screenshot({ path: join(screenshots, `${name}.png`), fullPage: true });

export const CLIENT = fileURLToPath(new URL("../../../../sdk/client", import.meta.url));

export function bundle(contents) {
  const stdin = { contents, loader: "jsx", resolveDir: deps };
  const options = { stdin, bundle: true, write: false, jsx: "automatic", alias: { "driftwood-client": CLIENT } };
  return require("esbuild").buildSync(options).outputFiles[0].text;
}

export const urlsOf = (name) => Object.values(ask("inspect", name).urls).map((url) => url.replace(/^ws/, "http"));
export const urlOf = (name) => urlsOf(name)[0];
// Where the probe at `url` answers with exactly these bytes.
export const answering = (url, raw) => `${url}say?${new URLSearchParams({ raw })}`;
export const answer = (type, body, ...headers) =>
  ["HTTP/1.1 200 OK", `Content-Type: ${type}`, ...headers, "", body].join("\r\n");

export const kill = (name) => signal(name, "SIGKILL");

export function signal(name, which) {
  const { nodes } = JSON.parse(readFileSync(join(dir, "cluster.json")));
  process.kill(nodes.find((node) => node.name === name).pid, which);
}

// Waits until the assertions in `check` hold.
export async function until(check) {
  for (const began = Date.now(); ; await setTimeout(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() - began > TIMEOUT_MS) throw error;
    }
  }
}

export const inTime = (promise, what) =>
  Promise.race([promise, setTimeout(TIMEOUT_MS, null, { ref: false }).then(() => assert.fail(`never: ${what}`))]);

// Runs each in order, and names all that fail.
export async function steps(named) {
  const failed = [];
  for (const [name, step] of Object.entries(named)) await step().catch((error) => failed.push(`${name}: ${error.stack}`));
  if (failed.length > 0) assert.fail(failed.join("\n\n"));
}

// Fails if the page throws, or tries what its content security policy forbids.
export async function withPage(viewport, use) {
  const places = [...process.env.PATH.split(delimiter), deps];
  const executablePath = places.map((place) => join(place, "chromium")).find(existsSync);
  const browser = await require("playwright-core").chromium.launch({ executablePath, args: OFFLINE });
  const page = await (await browser.newContext({ viewport })).newPage();
  const errors = [];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => errors.push(error));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && errors.push(message.text()));
  try {
    await use(page);
  } catch (error) {
    await screenshot(page, "failure");
    errors.push(error);
  }
  await browser.close();
  assert.deepEqual(errors, []);
}
