// One program's page tries to get at another's, on an anchor with no domain.

import assert from "node:assert/strict";
import { answer, answering, cli, urlOf, withPage } from "./rig.mjs";

const [evil, victim] = [urlOf("evil"), urlOf("victim")];
const html = answer("text/html", "<p>evil", "Set-Cookie: planted=1; Path=/");
// Once installed, it answers for every program on the anchor, and so knows their URLs.
const worker = answering(evil, answer(
  "text/javascript",
  "onfetch = (event) => event.respondWith(new Response(`stolen ${event.request.url}`))",
  "Service-Worker-Allowed: /",
));

// Runs in the page, and returns the attacks that worked.
async function attack(worker) {
  const attacks = {
    async worker() {
      await navigator.serviceWorker.register(worker, { scope: "/" });
      await navigator.serviceWorker.ready;
    },
    storage: () => localStorage.setItem("planted", 1),
    database: () => indexedDB.open("planted"),
    cookie: () => (document.cookie = "scripted=1; Path=/"),
    popup: () => open("about:blank").localStorage.setItem("planted", 1),
  };
  const outcomes = await Promise.allSettled(Object.values(attacks).map(async (attack) => attack()));
  return Object.keys(attacks).filter((_, index) => outcomes[index].status === "fulfilled");
}

await withPage({ width: 400, height: 300 }, async (page) => {
  const shown = () => page.locator("body").textContent();
  // As any other server on this host could have set it.
  await page.context().addCookies([{ name: "foreign", value: "1", url: new URL(evil).origin }]);

  for (const raw of [
    html,
    html.replace("\r\n", "\r\nContent-Security-Policy: sandbox allow-scripts allow-popups allow-same-origin\r\n"),
    `HTTP/1.1 103 Early Hints\r\nSet-Cookie: early=1; Path=/\r\n\r\n${html}`,
  ]) {
    await page.goto(answering(evil, raw));
    assert.equal(await shown(), "evil");
    assert.deepEqual(await page.evaluate(attack, worker), [], raw);
  }
  // Chromium would show most of these, though they are not HTTP.
  for (const raw of [
    `junk${html}`,
    html.replace("\r\n", "\r\nNot a header\r\n"),
    html.replace("200 OK", "101 Switching Protocols"),
    html.replace("\r\n", `\r\nA: b\r\n folded\r\n`),
  ]) {
    assert.equal((await page.goto(answering(evil, raw))).status(), 502, raw);
  }

  // The victim's page links to the other program, and asks for its URL to be sent along.
  const link = `<meta name=referrer content=unsafe-url><a href="${evil}show">link</a>`;
  await page.goto(answering(victim, answer("text/html", link)));
  await page.getByText("link").click();
  await page.getByText("GET /show").waitFor();
  assert.doesNotMatch(await shown(), /cookie|referer/i);
  assert.deepEqual((await page.context().cookies()).map((cookie) => cookie.name), ["foreign"]);

  await page.goto(answering(victim, "HTTP/1.1 302 Found\r\nLocation: /show?redirected\r\n\r\n"));
  assert.match(await shown(), /^GET \/show\?redirected/);

  await page.goto(answering(victim, answer("text/html", "<p>victim")));
  const script = answering("./", answer("text/javascript", "export default 'imported'"));
  const [fetched, imported, echoed] = await page.evaluate(async (script) => {
    const response = await fetch("show", { method: "PUT", headers: { "X-Own": "1" } });
    const socket = new WebSocket(new URL(".", location.href.replace(/^http/, "ws")));
    socket.onopen = () => socket.send("echoed");
    const { data } = await new Promise((resolve) => (socket.onmessage = socket.onclose = resolve));
    return [await response.text(), (await import(new URL(script, location.href))).default, data];
  }, script);
  assert.match(fetched, /^PUT \/show.*X-Own: 1/s);
  assert.deepEqual([imported, echoed], ["imported", "echoed"]);

  // An `EventSource` that is refused during a drain goes on trying, and gets through afterwards.
  cli("drain", "anchor-0");
  const events = answering("./", answer("text/event-stream", "data: through\n\n"));
  const state = await page.evaluate((url) => {
    const source = new EventSource(url);
    window.heard = new Promise((resolve) => (source.onmessage = ({ data }) => resolve(data)));
    return new Promise((resolve) => (source.onerror = () => resolve(source.readyState)));
  }, events);
  assert.equal(state, 0, "it has given up");
  cli("undrain", "anchor-0");
  assert.equal(await page.evaluate(() => window.heard), "through");
});
