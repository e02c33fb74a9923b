// The same cases through the resuming client, and through Chromium's and Node's own `fetch` and `WebSocket`.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { outcomes } from "./cases.mjs";
import { CLIENT, answer, answering, cli, urlOf, withPage } from "./rig.mjs";

const url = urlOf("probe");

function compare(standard, resuming) {
  const throwing = Object.keys(standard).filter((name) => String(standard[name]).startsWith("throws"));
  assert.deepEqual(throwing, ["cutShort", "abort", "wrongIntegrity"]);
  assert.deepEqual(resuming, standard);
}

if (new URL(url).hostname === "127.0.0.1") {
  compare(await outcomes(globalThis, url), await outcomes(await import(`${CLIENT}/node.js`), url));
  await import("./brotli.mjs");
} else {
  await withPage({ width: 400, height: 400 }, async (page) => {
    await page.goto(answering(url, answer("text/html", `<base href="${url}"><body>`)));
    await page.evaluate(() => history.replaceState(null, "", "/elsewhere/"));
    const client = 'await import("/driftwood-client/index.js")';
    const run = (classes) => page.evaluate(`(async () => (${outcomes})(${classes}, "${url}"))()`);
    compare(await run("{ fetch: fetch.bind(window), WebSocket }"), await run(client));

    // What a page sends as it is left arrives through both.
    await page.evaluate(async (url) => {
      const resuming = await import("/driftwood-client/index.js");
      for (const [name, Socket] of Object.entries({ standard: WebSocket, resuming: resuming.WebSocket })) {
        const socket = new Socket(url.replace("http", "ws"), "obey");
        await new Promise((resolve) => (socket.onopen = resolve));
        addEventListener("pagehide", () => socket.send(`print ${name}-draft`));
      }
    }, url);
    await page.goto(`${url}show`);
    for (const deadline = Date.now() + 60_000; cli("logs", "probe").match(/-draft/g)?.length !== 2; await setTimeout(100)) {
      assert.ok(Date.now() < deadline, cli("logs", "probe"));
    }

    // So does a `keepalive` request, whether it is made before the client has heard of the page's end, or after.
    for (const [body, isAfter] of [["before", false], ["after", true]]) {
      await page.goto(answering(url, answer("text/html", "<body>")));
      await page.evaluate(async ({ url, body, isAfter }) => {
        const post = () => resuming.fetch(`${url}accept`, { method: "POST", body, keepalive: true });
        if (!isAfter) addEventListener("pagehide", post);
        const resuming = await import("/driftwood-client/index.js");
        if (isAfter) addEventListener("pagehide", post);
      }, { url, body, isAfter });
      await page.goto(`${url}show`);
      const uploaded = async (url) => (await fetch(`${url}accept`, { signal: AbortSignal.timeout(60_000) })).text();
      assert.equal(await page.evaluate(uploaded, url), String(body.length));
    }
  });
}
