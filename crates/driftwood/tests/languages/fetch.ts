// Each request names, in its path, what fetch.rs is to answer.

function check(what: string, holds: boolean) {
  if (!holds) throw new Error(what);
}

const failure = (promise: Promise<unknown>) => promise.then(() => "none", String);
const echo = async (input: string | Request, init?: RequestInit) => (await fetch(input, init)).text();

async function standard() {
  const answer = await fetch("https://bank/echo?a=ü#b", { method: "put", headers: { "X-Name": "é" }, body: "naïve" });
  check("status", answer.ok && answer.statusText === "OK" && answer.url === "https://bank/echo?a=%C3%BC");
  check("header", answer.headers.get("x-latin") === "é");
  check("request", /^PUT \/echo\?a=%C3%BC HTTP.*host: bank\r.*text\/plain.*x-name: \?\r.*naïve$/s.test(await answer.text()));

  const form = new FormData();
  form.append("file", new Blob(["contents"]), "a.txt");
  const bodies: [BodyInit, RegExp][] = [
    [form, /multipart\/form-data; boundary=.*filename="a.txt".*contents/s],
    [new URLSearchParams({ a: "b c" }), /x-www-form-urlencoded.*a=b\+c$/s],
    [new Response("streamed").body!, /content-length: 8.*streamed$/s],
    [new Uint8Array([1, 65, 66]).subarray(1), /\nAB$/],
  ];
  for (const [body, sent] of bodies) {
    const request = new Request("http://model/echo", { method: "POST", body });
    check(`${sent}`, sent.test(await echo(request.clone())) && sent.test(await echo(request)));
  }

  const compressed = { gzip: "H4sIAAAAAAAAA0pMT8zMU0jMS1FIRGUBAAAA//8=", deflate: "eJxKTE/MzFNIzEtRSERlAQAAAP//", br: "GxgA+CUAahBhSoGH3Dc=" };
  for (const [encoding, bytes] of Object.entries(compressed)) {
    const reader = (await fetch(`http://model/encoded?${encoding}=${Buffer.from(bytes, "base64").join()}`)).body!.getReader();
    check(encoding, new TextDecoder().decode((await reader.read()).value) === "again and again and again");
    await reader.cancel();
  }

  const post = { method: "POST", body: "once", headers: { authorization: "mine" } };
  check("303", /^GET \/echo(?!.*(once|mine))/s.test(await echo("http://model/303", post)));
  check("307", /^POST \/echo.*once$/s.test(await echo("http://model/307", post)));
  check("password", /TypeError.*credentials/.test(await failure(fetch("http://model/password"))));
  check("manual", (await fetch("http://model/303", { redirect: "manual" })).status === 303);
  check("no body", (await fetch("http://model/204")).body === null);
  check("no rule", /TypeError.*elsewhere.*driftwood.toml/.test(await failure(fetch("https://elsewhere"))));
  check("broken", /TypeError/.test(await failure(echo("http://model/broken"))));
  const signal = AbortSignal.any([AbortSignal.timeout(0)]);
  check("timeout", /TimeoutError/.test(await failure(fetch("http://model/silent", { signal }))));
}

/** Every way to be done with an answer without reading it. */
async function wasteful() {
  await fetch("http://model/echo");
  await fetch("http://model/endless");
  await (await fetch("http://model/endless")).body!.cancel();
  await failure(echo("http://model/broken"));
  const controller = new AbortController();
  const reading = echo("http://model/endless", { signal: controller.signal });
  await fetch("http://model/204", { signal: AbortSignal.any([lifelong.signal]) });
  controller.abort();
  check("abort", /AbortError/.test(await failure(reading)));
}

const lifelong = new AbortController();
await standard();
for (;;) await wasteful();

export {};
