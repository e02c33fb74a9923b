// One program: where it is, where it has been, and what it prints.

import { call, get } from "./api.js";
import { badge, byId, command, count, faint, h, show, size, table, time } from "./dom.js";

const LOG_CHARACTERS_MAX = 500_000;

let shown;

byId("migrate").addEventListener("submit", (event) => {
  event.preventDefault();
  const to = event.target.elements.to.value || null;
  command(`migrate ${shown.name}`, `${shown.path}/migrate?id=${shown.id}`, { to, from_epoch: shown.epoch });
});

export async function refresh(nodes, name) {
  const path = `programs/${encodeURIComponent(name)}`;
  const program = await get(path);
  if (shown?.id !== program.id) {
    shown = { id: program.id, name, path, offset: 0, decoder: new TextDecoder() };
    byId("logs").textContent = "";
  }
  shown.epoch = program.epoch;

  const { layers } = program.history.latest.checkpoint;
  const bytes = layers.reduce((total, layer) => total + layer.bytes, 0);
  const facts = [
    ["App", program.app],
    ["Started", new Date(program.started_at_ms).toLocaleString()],
    ["Executor", program.executor],
    ["Standbys", program.standby && program.standbys.join(", ")],
    ["Checkpoint", layers.length ? `${count(layers.length, "layer")}, ${size(bytes)}` : "none"],
    ["Outcome", program.outcome && describe(program.outcome)],
  ];
  show(byId("program-title"), name, badge(program.state), program.held ? badge("held") : "");
  show(byId("program-facts"), table(facts.filter(([, value]) => value != null)));

  const past = program.past.map((it) => [`epoch ${it.epoch}`, it.executor, `${describe(it.ending)}, ${time(it.ended_at_ms)}`]);
  const present = program.executor ? [[`epoch ${program.epoch}`, program.executor, program.state]] : [];
  show(byId("incarnations"), table([...present, ...past.reverse()]));

  const others = nodes.filter((it) => it.role === "executor" && it.state === "up" && it.name !== program.executor);
  const options = others.map((it) => h("option", { value: it.name }, it.name));
  show(byId("migrate").elements.to, h("option", { value: "" }, "Anywhere"), options);
  byId("migrate").hidden = !program.executor && program.state !== "sleeping";
  // Only its executor knows these, and between two executors there is none to ask.
  if (["starting", "recovering"].includes(program.state)) return;
  await Promise.all([listStreams(path), followLogs(shown)]).catch((error) => {
    if (error.kind === "forbidden") byId("logs").textContent = error.message;
    else if (error.kind !== "pending") throw error;
  });
}

async function listStreams(path) {
  const traffic = (it) => `${size(it.received_bytes)} in, ${size(it.sent_bytes)} out`;
  const rows = (await get(`${path}/streams`)).map((it) => [it.kind, it.anchor, traffic(it), it.to, it.key]);
  show(byId("streams"), rows.length ? table(rows) : faint("None."));
}

// An enum in JSON is "word", or {"word": detail}.
function describe(value) {
  if (value.lost) return `lost its executor (${value.lost})`;
  return typeof value === "string" ? value.replace("_", " ") : Object.entries(value)[0].join(": ");
}

async function followLogs(log) {
  const response = await call("GET", `${log.path}/logs?from=${log.offset}`);
  const from = Number(response.headers.get("driftwood-offset"));
  const bytes = await response.arrayBuffer();
  if (bytes.byteLength === 0) return;

  const pane = byId("logs");
  const wasAtEnd = pane.scrollTop + pane.clientHeight >= pane.scrollHeight - 4;
  const gap = from > log.offset ? `[${count(from - log.offset, "byte")} overwritten]\n` : "";
  pane.textContent = (pane.textContent + gap + log.decoder.decode(bytes, { stream: true })).slice(-LOG_CHARACTERS_MAX);
  log.offset = from + bytes.byteLength;
  if (wasAtEnd) pane.scrollTop = pane.scrollHeight;
}
