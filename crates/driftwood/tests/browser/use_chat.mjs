// Vercel's `useChat`, on a page of another origin, through an anchor's death and ten seconds offline.
// Then lets the model finish, and prints what the page shows.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { Network } from "./network.mjs";
import { argument, bundle, kill, urlsOf, withPage } from "./rig.mjs";

const network = await Network.to(urlsOf("agent"));
const script = bundle(`
  import { useChat } from "@ai-sdk/react";
  import { DefaultChatTransport } from "ai";
  import { fetch } from "driftwood-client";
  import { createRoot } from "react-dom/client";

  const urls = ${JSON.stringify(network.urls.map((url) => `${url}api/chat`))};
  const transport = new DefaultChatTransport({ fetch: (_, init) => fetch(urls, init) });

  function Chat() {
    const { messages, sendMessage, status } = useChat({ transport });
    return <>
      <button onClick={() => sendMessage({ text: "Count." })}>{status}</button>
      <p>{messages[1]?.parts.map((part) => part.text).join("")}</p>
    </>;
  }
  createRoot(document.querySelector("main")).render(<Chat />);
`);
const site = createServer(({ url }, response) => {
  response.setHeader("Content-Type", url === "/" ? "text/html" : "text/javascript");
  response.end(url === "/" ? "<main></main><script src=app.js></script>" : script);
});
await once(site.listen(0, "127.0.0.1").unref(), "listening");

await withPage({ width: 760, height: 520 }, async (page) => {
  const shown = () => page.locator("p").textContent();
  const goesOn = async () =>
    page.waitForFunction((length) => document.querySelector("p").textContent.length > length + 200, (await shown()).length);
  await page.goto(`http://127.0.0.1:${site.address().port}/`);
  await page.getByRole("button").click();
  await goesOn();
  kill("anchor-0");
  await goesOn();
  network.goOffline();
  await setTimeout(10_000);
  network.goOnline();
  await goesOn();
  assert.equal(await page.getByRole("button").textContent(), "streaming");

  await fetch(`${argument}/finish`);
  await page.getByRole("button", { name: "ready" }).waitFor();
  console.log(await shown());
});
