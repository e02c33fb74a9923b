// The whole cluster: its nodes, failovers and events.

import { badge, byId, command, count, faint, h, show, size, table, time } from "./dom.js";
import { know } from "./facts.js";
import { present } from "./present.js";

/** @import { Fact } from "./facts.js" */
/** @import { Event, Node, Status } from "./views.js" */

const FAILOVERS_SHOWN = 8;
const EVENTS_AT_FIRST = 25;

byId("racks").addEventListener("click", ({ target }) => {
  const { verb, node } = /** @type {HTMLElement} */ (target).dataset;
  if (verb === "drain" && !confirm(`Drain ${node}? It takes no more work until it is undrained.`)) return;
  if (verb) command(`${verb} ${node}`, `nodes/${encodeURIComponent(node)}/${verb}`);
});

/** @param {URLSearchParams} address @param {Fact<Status>} status @param {Fact<Node[]>} nodes @returns {void} */
export function draw(address, status, nodes) {
  byId("charts").classList.toggle("old", nodes.isOld);
  present(byId("racks"), nodes, racks);
  present(byId("controllers"), nodes, (all) => roster(all.filter((it) => it.role === "controller")));
  byId("stores-card").hidden = !status.value?.store_nodes.length;
  present(byId("stores"), status, ({ store_nodes }) =>
    table([...Map.groupBy(store_nodes, (it) => it.role)].map(([role, members]) => [role, roster(members)])),
  );

  /** @type {Fact<Event[]>} */
  const events = know("events");
  present(byId("failovers"), events, (all) => {
    const latest = all.filter((it) => it.failover?.programs > 0).slice(-FAILOVERS_SHOWN).reverse();
    return latest.length ? latest.map(failover) : faint("None under this leader.");
  });
  const shown = Number(address.get("events")) || EVENTS_AT_FIRST;
  present(byId("events"), events, (all) => table(all.slice(-shown).reverse().map((it) => [time(it.at_ms), h("span", { class: "name", title: it.subject }, it.subject), it.text])));
  show(byId("older-events"), events.value?.length > shown ? h("a", { href: `#cluster&events=${4 * shown}` }, "Older events") : null);
}

/** @param {{name: string, state: string}[]} members @returns {Element} */
function roster(members) {
  const sorted = members.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  return h("div", { class: "roster" }, sorted.map(({ name, state }) => h("span", { "data-name": name }, h("strong", {}, name), " ", badge(state))));
}

/** @param {Node[]} nodes @returns {Element} */
function racks(nodes) {
  const byRack = [...Map.groupBy(nodes.filter((it) => it.rack), (it) => it.rack)];
  byRack.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  return h("div", { class: "cards" }, byRack.map(([rack, members]) => h("div", { class: "card" }, h("h2", {}, rack), members.map(node))));
}

/** @param {Node} node @returns {Element} */
function node({ name, role, state, is_cordoned, connections, vitals, programs: owned }) {
  const load = role === "anchor" ? count(connections, "connection") : count(owned, "program");
  const memory = vitals?.memory_bytes ? ` · ${size(vitals.memory_bytes)}` : "";
  const { demand_millicores = 0, supply_millicores = 0 } = vitals?.pressure.load ?? {};
  const cores = supply_millicores ? ` · load ${(demand_millicores / supply_millicores).toFixed(2)}` : "";
  const verb = state.startsWith("drain") ? "undrain" : "drain";
  const details = [faint(load + memory + cores), h("button", { "data-verb": verb, "data-node": name }, verb)];
  const line = h("div", {}, h("strong", {}, name), badge(state), is_cordoned ? badge("cordoned") : null, state === "down" ? null : details);
  return h("div", { class: "node", "data-name": name }, line);
}

/** Follows the program that came back last, since its users waited longest. @param {Event} event @returns {Element} */
function failover({ subject, text, at_ms, failover: { programs, recovered, began_earlier, ...marks } }) {
  const last = recovered.at(-1);
  const { replay_us = 0, read_us = 0, attach_us = 0 } = last?.recovery ?? {};
  const attach = last && last.running_ms - attach_us / 1000;
  /** @type {[string, number?][]} */
  const all = [
    ["detect", marks.detected_ms],
    ["seal", marks.sealed_ms],
    ["assign", marks.committed_ms],
    // Standbys start on suspicion, so this may have been over before they were assigned.
    ["restore", last && Math.max(marks.committed_ms, attach - (replay_us + read_us) / 1000)],
    ["replay", attach],
    ["attach", last?.running_ms],
  ];
  const ends = all.filter(([, end]) => end != null);
  const steps = ends.map(([name, end], index) => ({ name, ms: Math.max(0, end - (ends[index - 1]?.[1] ?? 0)) }));

  const bars = steps.map(({ name, ms }) => {
    const span = h("span", { class: name });
    span.style.flexGrow = ms;
    return span;
  });
  const took = last ? ` in ${began_earlier ? "more than " : ""}${last.running_ms} ms` : "";
  const unseen = began_earlier ? ". It was lost before this leader's term began." : "";
  return h(
    "div",
    { class: "failover" },
    h("div", {}, faint(`${time(at_ms)} `), h("strong", {}, subject), ` ${text}. ${recovered.length} of ${count(programs, "program")} back${took}${unseen}`),
    h("div", { class: "timeline" }, bars),
    h("div", { class: "legend" }, steps.map(({ name, ms }) => h("span", { class: name }, `${name} ${Math.round(ms)} ms`))),
  );
}
