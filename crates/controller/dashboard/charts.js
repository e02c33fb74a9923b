// The load, and throughput and delay, which are worked out from how executors' counters change between polls.

import { byId, h, show } from "./dom.js";

const WINDOW_MS = 120_000;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [580, 130, 48, 8, 112];

const samples = [];
let previous;

export function plot(nodes) {
  if (nodes === previous?.nodes) return;
  const at = performance.now();
  // Counters start again with each boot.
  const counters = new Map(nodes.filter((node) => node.vitals).map((node) => [node.boot, node.vitals]));
  if (previous) samples.push({ ...sample(at, counters), ...loads(nodes) });
  previous = { at, counters, nodes };
  while (samples[0]?.at < at - WINDOW_MS) samples.shift();

  const latest = samples.at(-1);
  if (!latest) return;
  byId("throughput-now").value = `${Math.round(latest.rate).toLocaleString()} events/s`;
  byId("delay-now").value = `mean ${latest.mean.toFixed(1)} ms, slowest executor ${latest.worst.toFixed(1)} ms`;
  show(byId("throughput"), chart(at, ["rate"], ""));
  byId("load-now").value = `${latest.load.toFixed(2)}, fullest executor ${latest.fullest.toFixed(2)}`;
  show(byId("load"), chart(at, ["load", "fullest"], ""));
  show(byId("delay"), chart(at, ["mean", "worst"], " ms"));
}

function sample(at, counters) {
  const steps = [...counters].filter(([boot]) => previous.counters.has(boot)).map(([boot, now]) => {
    const step = (field) => now[field] - previous.counters.get(boot)[field];
    return { events: step("events"), entries: step("durable"), ms: step("commit_us") / 1000 };
  });
  const sum = (field) => steps.reduce((total, step) => total + step[field], 0);
  return {
    at,
    hasLostExecutor: steps.length < previous.counters.size,
    rate: (1000 * sum("events")) / (at - previous.at),
    mean: sum("ms") / (sum("entries") || 1),
    worst: Math.max(0, ...steps.map((step) => step.ms / (step.entries || 1))),
  };
}

/**
 * As in `driftwood_load`, an executor that takes no new programs supplies no cores.
 * @param {import("./views.js").Node[]} nodes @returns {{load: number, fullest: number}}
 */
function loads(nodes) {
  let [demand, supply, fullest] = [0, 0, 0];
  for (const { vitals, state, is_cordoned } of nodes.filter((node) => node.vitals)) {
    const { demand_millicores, supply_millicores } = vitals.pressure.load;
    demand += demand_millicores;
    supply += is_cordoned || state === "down" || state.startsWith("drain") ? 0 : supply_millicores;
    fullest = Math.max(fullest, supply_millicores && demand_millicores / supply_millicores);
  }
  return { load: supply && demand / supply, fullest };
}

function chart(now, series, unit) {
  const top = roundUp(Math.max(1, ...samples.flatMap((sample) => series.map((name) => sample[name]))));
  const span = Math.min(WINDOW_MS, Math.max(20_000, now - samples[0].at));
  const x = (at) => WIDTH - ((now - at) / span) * (WIDTH - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const short = new Intl.NumberFormat("en", { notation: "compact" });
  const rule = (value) => [
    h("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    h("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, short.format(value) + unit),
  ];
  const line = (name) => h("polyline", { points: samples.map((it) => `${x(it.at)},${y(it[name])}`).join(" ") });
  const loss = ({ at }) => h("line", { class: "loss", x1: x(at), x2: x(at), y1: TOP, y2: BOTTOM });
  return h(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" },
    [0, top / 2, top].flatMap(rule),
    h("text", { x: LEFT, y: HEIGHT - 2 }, `${Math.round(span / 1000)} s ago`),
    h("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, "now"),
    series.map(line),
    samples.filter((sample) => sample.hasLostExecutor).map(loss),
  );
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 10].map((step) => step * power).find((round) => round >= value);
}
