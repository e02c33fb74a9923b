// The Go guest's chain, in TypeScript, with `[upgrade]` and no handlers. Each release replaces the words in capitals with underscores.
import { serve } from "driftwood";
import { createHash, randomBytes } from "node:crypto";
import { appendFileSync, existsSync, statSync } from "node:fs";

const VER = "_VER_", KILLS = _KILLS_;
const _LOG_: any[] = [];
const st = { born: "", chain: "", bad: [] as string[], size: 0 };

function short(text: string) { return createHash("sha256").update(text).digest("hex").slice(0, 16); }

function stamp(kind: string, id: string, res?: object) {
  st.born ||= randomBytes(5).toString("hex");
  const draw = randomBytes(7).toString("hex");
  st.chain = short(st.chain + kind + id + draw);
  const record = { n: _LOG_.length, chain: st.chain, kind, id, draw, wall: Date.now(), ver: VER, born: st.born, ...(res && { res }) };
  const line = `${record.n} ${record.chain}`, size = existsSync("/workspace/log") ? statSync("/workspace/log").size : 0;
  if (size !== st.size && st.bad.length < 5) st.bad.push(`at ${record.n}: the log file has ${size} bytes, and the heap says ${st.size}`);
  appendFileSync("/workspace/log", line + "\n");
  st.size += line.length + 1;
  console.log(line);
  _LOG_.push(record);
  return JSON.stringify(record);
}

async function call(method: string, url: string, body?: object) {
  try {
    const r = await fetch(url, { method, body: body && JSON.stringify(body) });
    return { status: r.status, outcome: r.headers.get("driftwood-outcome") ?? "", body: (await r.text()).slice(0, 1500) };
  } catch (error) {
    return { error: String(error) };
  }
}

async function perform(op: any) {
  let res;
  if (op.kind === "note") res = { sum: short(op.pad ?? "") };
  else if (op.kind === "tool") res = await call("POST", process.env["TOOL_" + op.arg] + "/tool", { id: op.id, ms: op.ms, draw: randomBytes(8).toString("hex"), pad: op.pad ?? "" });
  else if (op.kind === "alarm") {
    const at = Date.now() + op.ms;
    res = { ...(await call("PUT", "http://self.driftwood/alarms/" + op.id, { at: new Date(at).toISOString(), path: "/fire" })), at };
  } else if (op.kind === "unalarm") res = { ...(await call("DELETE", "http://self.driftwood/alarms/" + op.arg)), of: op.arg };
  else if (op.kind === "burn") for (let i = 0, _x = 0; i < op.ms * 5000; i++) _x ^= i;
  else if (op.kind === "trap" || (op.kind === "poison" && KILLS)) process.exit(3);
  return stamp(op.kind, op.id, res);
}

serve({
  websocket(socket, request) {
    const name = new URL(request.url).searchParams.get("c");
    let queue = Promise.resolve();
    if (!request.headers.has("driftwood-resumed")) socket.send(stamp("open", name + "/open"));
    socket.onmessage = ({ data }) => { queue = queue.then(async () => socket.send(await perform(JSON.parse(data)))); };
    socket.onclose = ({ code }) => { queue = queue.then(() => void stamp("closed", name + "/closed", { how: `code ${code}` })); };
  },
  async fetch(request) {
    const path = new URL(request.url).pathname;
    if (path === "/op") return new Response(await perform(await request.json()));
    if (path === "/fire") return new Response(stamp("fire", request.headers.get("driftwood-alarm") + "/fire"));
    return Response.json({ log: _LOG_, bad: st.bad, ver: VER });
  },
});
