// Two programs under a wildcard domain keep state in the browser, and one tries to reach the other's.

import assert from "node:assert/strict";
import { answer, answering, urlOf, withPage } from "./rig.mjs";

const DOMAIN = "programs.localhost";
const [evil, victim] = [urlOf("evil"), urlOf("victim")];

await withPage({ width: 400, height: 300 }, async (page) => {
  const visit = (url, ...headers) => page.goto(answering(url, answer("text/html", "<p>page", ...headers)));
  const stored = () => page.evaluate(() => localStorage.getItem("note"));
  async function cookiesSeenBy(url) {
    await page.goto(`${url}show`);
    return /^Cookie: (.*)$/m.exec(await page.locator("body").textContent())?.[1];
  }

  await visit(victim, `Set-Cookie: session=private; Domain=${DOMAIN}; Path=/`);
  await page.evaluate(() => localStorage.setItem("note", "private"));

  await visit(evil, `Set-Cookie: planted=1; Domain=${DOMAIN}; Path=/`, 'Clear-Site-Data: "cookies"');
  assert.equal(await stored(), null);
  assert.equal(await page.evaluate(() => document.cookie), "planted=1");
  const worker = answering(evil, answer("text/javascript", "onfetch = () => {}"));
  await page.evaluate(async ([worker, domain]) => {
    document.cookie = `session=planted; Domain=${domain}; Path=/`;
    await navigator.serviceWorker.register(worker);
  }, [worker, DOMAIN]);
  assert.equal(await cookiesSeenBy(evil), "planted=1");

  assert.equal(await cookiesSeenBy(victim), "session=private");
  assert.match(await page.evaluate(() => document.cookie), /session=planted/, "the attack was not made");
  assert.equal(await stored(), "private");
  assert.deepEqual(await page.evaluate(() => navigator.serviceWorker.getRegistrations()), []);

  await visit(victim, "Set-Cookie: session=; Max-Age=0; Path=/");
  assert.equal(await cookiesSeenBy(victim), undefined);

  const evilAtVictimsHost = new URL(new URL(evil).pathname, victim).href;
  assert.equal((await visit(evilAtVictimsHost)).status(), 421);
});
