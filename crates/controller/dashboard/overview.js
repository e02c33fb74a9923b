// The whole cluster: racks, their nodes, failovers and events.

import { get } from "./api.js";
import { badge, byId, command, count, faint, h, show, size, table, time } from "./dom.js";

const FAILOVERS_SHOWN = 8;
const EVENTS_SHOWN = 10;

byId("racks").addEventListener("click", ({ target }) => {
  const { verb, node } = target.dataset;
  if (verb === "drain" && !confirm(`Drain ${node}? It takes no more work until it is undrained.`)) return;
  if (verb) command(`${verb} ${node}`, `nodes/${encodeURIComponent(node)}/${verb}`);
});

export async function refresh(nodes) {
  const racks = Map.groupBy(nodes.filter((node) => node.rack), (node) => node.rack);
  const controllers = nodes.filter((node) => node.role === "controller");
  show(byId("controllers"), controllers.map(({ name, state }) => h("span", {}, h("strong", {}, name), " ", badge(state))));
  const byName = ([a], [b]) => a.localeCompare(b, "en", { numeric: true });
  const card = (title, ...content) => h("div", { class: "card" }, h("h2", {}, title), ...content);
  show(
    byId("racks"),
    [...racks].sort(byName).map(([rack, members]) => card(rack, members.map(node))),
  );

  const events = (await get("events")).reverse();
  const failovers = events.filter((event) => event.failover?.programs > 0).slice(0, FAILOVERS_SHOWN);
  show(byId("failovers"), failovers.length ? failovers.map(failover) : faint("None under this leader."));
  show(byId("events"), table(events.slice(0, EVENTS_SHOWN).map((it) => [time(it.at_ms), it.subject, it.text])));
}

function node({ name, role, state, connections, vitals, programs: owned }) {
  const load = role === "anchor" ? count(connections, "connection") : count(owned, "program");
  const memory = vitals?.memory_bytes ? ` · ${size(vitals.memory_bytes)}` : "";
  const verb = state.startsWith("drain") ? "undrain" : "drain";
  const details = [faint(load + memory), h("button", { "data-verb": verb, "data-node": name }, verb)];
  const line = h("div", {}, h("strong", {}, name), badge(state), state === "down" ? null : details);
  return h("div", { class: "node", "data-name": name }, line);
}

// Follows the program that came back last, since its users waited longest.
function failover({ subject, text, at_ms, failover: { programs, recovered, ...marks } }) {
  const last = recovered.at(-1);
  const { replay_us = 0, read_us = 0, attach_us = 0 } = last?.recovery ?? {};
  const attach = last && last.running_ms - attach_us / 1000;
  const ends = [
    ["detect", marks.detected_ms],
    ["seal", marks.sealed_ms],
    ["assign", marks.committed_ms],
    // Standbys start on suspicion, so this may have been over before they were assigned.
    ["restore", last && Math.max(marks.committed_ms, attach - (replay_us + read_us) / 1000)],
    ["replay", attach],
    ["attach", last?.running_ms],
  ].filter(([, end]) => end != null);
  const steps = ends.map(([name, end], index) => [name, Math.max(0, end - (ends[index - 1]?.[1] ?? 0))]);

  const bar = ([name, ms]) => {
    const span = h("span", { class: name });
    span.style.flexGrow = ms;
    return span;
  };
  const outcome = `${recovered.length} of ${count(programs, "program")} back${last ? ` in ${last.running_ms} ms` : ""}`;
  return h(
    "div",
    { class: "failover" },
    h("div", {}, faint(`${time(at_ms)} `), h("strong", {}, subject), ` ${text}. ${outcome}`),
    h("div", { class: "timeline" }, steps.map(bar)),
    h("div", { class: "legend" }, steps.map(([name, ms]) => h("span", { class: name }, `${name} ${Math.round(ms)} ms`))),
  );
}
