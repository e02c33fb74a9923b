// What a page or a script may do with `fetch` and `WebSocket`, against the probe. It is sent to the browser as text.

export async function outcomes({ fetch, WebSocket }, url) {
  const saying = (head, body = "") => `${url}say?raw=${encodeURIComponent(`HTTP/1.1 ${head}\r\n\r\n`)}${body}`;
  const text = async (...request) => (await fetch(...request)).text();
  const header = async (name, headers) => (await text(`${url}show`, { headers })).match(`${name}: .*`)?.[0] ?? "none";
  const next = (socket, type) => new Promise((resolve) => socket.addEventListener(type, resolve, { once: true }));
  const withSocket = async (use) => {
    const socket = new WebSocket(url.replace("http", "ws"));
    await next(socket, "open");
    return use(socket).finally(() => socket.close());
  };
  const echo = (message) => withSocket(async (socket) => {
    socket.send(message);
    const { data } = await next(socket, "message");
    return data.size ?? data;
  });
  const HI = { gzip: "%1f%8b%08%00%00%00%00%00%00%03%cb%c8%04%00%ac%2a%93%d8%02%00%00%00", br: "%8b%00%80hi%03" };
  const coded = (coding) => text(saying(`200 OK\r\nContent-Encoding: ${coding}`, HI[coding] ?? "hi"));

  const cases = {
    chunks: () => text(saying("200 OK\r\nTransfer-Encoding: chunked", "2%0d%0ahi%0d%0a0%0d%0a%0d%0a")),
    brotli: () => coded("br"),
    brotliWords: () => text(saying("200 OK\r\nContent-Encoding: br", "%1b%1f%00%f8%25%00%42%98%da%82%98%1f%00")),
    cutShort: () => text(saying("200 OK\r\nContent-Length: 5", "hi")),
    redirect: async () => (await text(saying("303 See Other\r\nLocation: /show"), { method: "POST" })).split("\n")[0],
    failure: async () => (await fetch(saying("500 No\r\nContent-Length: 0"))).status,
    abort: () => text(url, { signal: AbortSignal.abort() }),
    cyrillicHeader: async () => (await fetch(saying("200 OK\r\nContent-Language: отчёт"))).headers.get("content-language"),
    accentedHeader: async () => (await fetch(saying("200 OK\r\nContent-Language: café"))).headers.get("content-language"),
    latin1Request: () => header("X-Name", { "X-Name": "café" }),
    language: () => header("Accept-Language", { "Accept-Language": "de" }),
    cacheControl: () => header("Cache-Control", { "Cache-Control": "max-age=9" }),
    accept: () => header("Accept", {}),
    async clone() {
      const copy = (await fetch(saying("303 See Other\r\nLocation: /show"))).clone().clone();
      return [copy.url, copy.redirected];
    },
    bareDeflate: () => text(saying("200 OK\r\nContent-Encoding: deflate", "%cb%c8%04%00")),
    deflate: () => text(saying("200 OK\r\nContent-Encoding: deflate", "%78%9c%cb%c8%04%00%01%3b%00%d2")),
    noPragma: () => header("Pragma", {}),
    gzip: () => coded("gzip"),
    emptyCoded: async () => {
      const framings = [["", ""], ["\r\nContent-Length: 0", ""], ["\r\nTransfer-Encoding: chunked", "0%0d%0a%0d%0a"]];
      const empty = (coding) => framings.map(([framing, body]) => text(saying(`200 OK\r\nContent-Encoding: ${coding}${framing}`, body)));
      return (await Promise.all(["gzip", "deflate", "br"].flatMap(empty))).join();
    },
    unknownCoding: () => coded("other"),
    integrity: () => text(saying("200 OK", "hi"), { integrity: "sha256-j0NDRmSPa5bfid2pAcUXaxCm2Dlh3TwayItZstwyeqQ=" }),
    wrongIntegrity: () => text(saying("200 OK", "ho"), { integrity: "sha256-j0NDRmSPa5bfid2pAcUXaxCm2Dlh3TwayItZstwyeqQ=" }),
    large: async () => (await text(`${url}mirror`, { method: "POST", body: "a".repeat(5 << 20) })).length,
    many: async () => (await Promise.all(Array.from({ length: 30 }, (_, n) => text(saying("200 OK", n))))).join(),
    text: () => echo("№"),
    view: () => echo(new Uint16Array(9).subarray(2)),
    close: () => withSocket(async (socket) => {
      socket.close(4000, "enough");
      const event = await next(socket, "close");
      return [event.constructor.name, new event.constructor(event.type, event).code, socket.readyState];
    }),
  };
  // Chromium streams no body over HTTP/1.1.
  if (!globalThis.document) {
    const streamed = () => ({ method: "POST", body: new Blob(["hi"]).stream(), duplex: "half" });
    cases.streamedRedirect = () => text(saying("307 Moved\r\nLocation: /show"), streamed()).catch((error) => error.name);
    const moved = (init) => text(new Request(saying("307 Moved\r\nLocation: /mirror"), init)).catch((error) => error.name);
    cases.streamInRequestRedirect = () => moved(streamed());
    cases.textInRequestRedirect = () => moved({ method: "PUT", body: "hi" });
  }
  if (globalThis.document) {
    const frame = document.body.appendChild(document.createElement("iframe")).contentWindow;
    Object.assign(cases, {
      base: async () => (await text("show?relative")).split("\n")[0],
      framesBuffer: () => echo(new frame.ArrayBuffer(3)),
      framesBlob: () => echo(new frame.Blob(["abc"])),
      // Node's own classes lose data in these two.
      awaitingEach: () => withSocket(async (socket) => {
        const got = [];
        for (let n = 1; n <= 50; n++) socket.send(n);
        const last = new Promise((resolve) => (socket.onmessage = ({ data }) => data === "50" && setTimeout(resolve)));
        for (let event; (event = await Promise.race([next(socket, "message"), last])); ) got.push(event.data);
        return got.join();
      }),
      async acceptedUpload() {
        await text(`${url}accept`, { method: "POST", body: new Uint8Array(2 << 20) });
        return text(`${url}accept`);
      },
    });
  }
  const results = {};
  for (const [name, run] of Object.entries(cases)) results[name] = await run().catch((error) => `throws ${error.name}`);
  return results;
}
