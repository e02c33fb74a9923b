// One program: its turns, where it is, where it has been, and what it prints.

import { badge, badges, byId, command, count, faint, grid, h, show, size, table, time } from "./dom.js";
import * as dryRun from "./dry-run.js";
import { know } from "./facts.js";
import { Output } from "./output.js";
import { caveat, present } from "./present.js";
import * as turn from "./turn.js";
import * as turns from "./turns.js";

/** @import { Fact } from "./facts.js" */
/** @import { Inspection, Node, Stream, Variant } from "./views.js" */

/** @param {string} name @returns {string} */
const pathOf = (name) => `programs/${encodeURIComponent(name)}`;

// The form says which program it was drawn for, and the leader refuses if that is no longer the one with the name.
byId("program-facts").addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const { name, id, epoch } = form.dataset;
  command(`migrate ${name}`, `${pathOf(name)}/migrate?id=${id}`, { to: form.querySelector("select").value || null, from_epoch: Number(epoch) });
});

/** @param {string} name @param {URLSearchParams} address @param {Fact<Node[]>} nodes @returns {void} */
export function draw(name, address, nodes) {
  /** @type {Fact<Inspection>} */
  const fact = know(pathOf(name));
  const program = fact.value;
  show(byId("program-title"), name, program && !fact.isOld ? badges(program) : null);
  if (fact.refusal === "not_found") show(byId("program-facts"), h("p", {}, "No program has this name. ", h("a", { href: "#" }, "See all programs.")));
  else present(byId("program-facts"), fact, (it) => [overview(it), migration(it, nodes.value ?? [])]);
  dryRun.draw(program && !program.outcome ? { name, path: pathOf(name), id: program.id } : null);
  const number = Number(address.get("turn"));
  const isTurn = Number.isSafeInteger(number) && number > 0;
  byId("turn").hidden = !program || !isTurn;
  byId("program-details").hidden = !program || isTurn;
  if (byId("turn").hidden) ["turn-caveat", "turn-body", "going-back"].forEach((id) => byId(id).replaceChildren());
  else turn.draw(name, pathOf(name), program, number);
  if (byId("program-details").hidden) return ["turns", "older-turns", "incarnations", "streams", "logs-caveat", "logs"].forEach((id) => byId(id).replaceChildren());
  turns.draw(name, pathOf(name), program.id, address);
  present(byId("incarnations"), fact, incarnations);

  // Only its executor knows these, and between two executors there is none to ask.
  if (["starting", "recovering"].includes(program.state)) show(byId("streams"), faint(`Unknown while it is ${program.state}.`));
  else present(byId("streams"), know(`${pathOf(name)}/streams?id=${program.id}`), streams);

  const path = `${pathOf(name)}/logs?id=${program.id}`;
  /** @type {Fact<Output>} */
  const output = know(path, { read: (signal, last = new Output()) => last.readOn(path, signal) });
  show(byId("logs-caveat"), caveat(output));
  const pane = output.value?.element;
  if (byId("logs").firstChild !== pane) byId("logs").replaceChildren(...(pane ? [pane] : []));
}

/** @param {Inspection} program @returns {Element} */
function overview(program) {
  const { layers } = program.history.latest.checkpoint;
  const bytes = layers.reduce((total, layer) => total + layer.bytes, 0);
  const rows = [
    ["App", h("a", { href: `#${new URLSearchParams({ app: program.app })}` }, program.app)],
    ["Revision", program.revision?.toString()],
    ["Started", new Date(program.started_at_ms).toLocaleString()],
    ["Executor", program.executor],
    ["Standbys", program.standbys.join(", ")],
    ["Checkpoint", layers.length ? `${count(layers.length, "layer")}, ${size(bytes)}` : "none"],
    ["Held", program.held && "Its calls wait for `driftwood release`."],
    ["Outcome", program.outcome && describe(program.outcome)],
  ];
  return table(rows.filter(([, value]) => value));
}

/** @param {Inspection} program @param {Node[]} nodes @returns {Element?} */
function migration({ name, id, epoch, state, executor }, nodes) {
  if (!executor && state !== "sleeping") return null;
  const others = nodes.filter((it) => it.role === "executor" && it.state === "up" && it.name !== executor);
  // A choice that is no longer on offer must not turn into its neighbour, so the menu is then replaced.
  const menu = { "aria-label": "Destination", "data-offers": others.map((it) => it.name).join() };
  return h(
    "form",
    { id: "migrate", "data-name": name, "data-id": id, "data-epoch": epoch },
    h("select", menu, h("option", { value: "" }, "Anywhere"), others.map((it) => h("option", { value: it.name }, it.name))),
    h("button", {}, "Migrate"),
  );
}

/** @param {Inspection} program @returns {Element} */
function incarnations({ past, epoch, executor, state }) {
  const ended = past.map((it) => [`epoch ${it.epoch}`, it.executor, `${describe(it.ending)}, ${time(it.ended_at_ms)}`]);
  return table([...(executor ? [[`epoch ${epoch}`, executor, badge(state)]] : []), ...ended.reverse()]);
}

/** @param {Stream[]} open @returns {Element} */
function streams(open) {
  const rows = open.map((it) => [
    [it.kind, it.held ? badge("held") : null],
    it.anchor,
    `${size(it.received_bytes)} in, ${size(it.sent_bytes)} out`,
    it.to,
    it.request,
    it.key,
  ]);
  return rows.length ? grid(["Kind", "Anchor", "Traffic", "To", "Request", "Key"], rows) : faint("None.");
}

/** @param {Variant} value @returns {string} */
function describe(value) {
  if (typeof value === "string") return value.replace("_", " ");
  return value.lost ? `lost its executor (${value.lost})` : Object.entries(value)[0].join(": ");
}
