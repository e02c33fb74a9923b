// One turn: what the program was sent, each call that it made, and what it answered.

import { call } from "./api.js";
import { body } from "./bodies.js";
import { byId, faint, h, show, table } from "./dom.js";
import { know } from "./facts.js";
import { controls } from "./going-back.js";
import { caveat } from "./present.js";
import { link, marks, outcome, timeline, took } from "./turns.js";

/** @import { Fact } from "./facts.js" */
/** @import { Call, Message, Replaying, Turn, TurnList } from "./views.js" */

/** @typedef {{page?: Element, replaying?: Replaying}} Reading */

/** @param {string} name @param {string} path @param {{id: number, revision: number?}} program @param {number} number @returns {void} */
export function draw(name, path, { id, revision }, number) {
  /** @type {Fact<TurnList>} */
  const around = know(`${path}/turns?id=${id}&after=${Math.max(number - 2, 0)}&limit=3`, { isSearch: true });
  const listed = around.value?.turns ?? [];
  const [earlier, later] = [listed.find((it) => it.turn < number), listed.find((it) => it.turn > number)];
  const step = (/** @type {Turn} */ to, /** @type {string} */ text) => (to ? h("a", { href: link(name, { turn: to.turn }) }, text) : null);
  show(byId("turn-title"), `Turn ${number}`, h("nav", {}, h("a", { href: link(name) }, "All turns"), step(earlier, "Earlier"), step(later, "Later")));
  const kept = !around.isOld && listed.find((it) => it.turn === number);
  show(byId("going-back"), kept ? controls({ name, path, id, turn: number, revisions: [kept.revision, revision] }, !kept.left_behind) : null);
  if (!around.value && !around.error) return void byId("turn-body").replaceChildren();

  // Each reading is a replay and a line in the audit log, so a turn is read again only once it has finished.
  const turnPath = `${path}/turns/${number}?id=${id}&progress=true`;
  /** @type {Fact<Reading>} */
  const fact = know(`${turnPath}#${listed.find((it) => it.turn === number)?.ms}`, {
    read: (signal, last) => readOn(turnPath, signal, last?.replaying),
    isFinal: (reading) => reading.page !== undefined,
  });
  const { page, replaying } = fact.value ?? {};
  const progress = replaying && h("p", {}, "Replaying up to this turn ", h("progress", { max: 100, value: replaying.percent }));
  show(byId("turn-caveat"), caveat(fact), progress);
  // It is built once, so that what the reader has unfolded stays so.
  if (byId("turn-body").firstChild !== page) byId("turn-body").replaceChildren(...(page ? [page] : []));
}

/** @param {string} path @param {AbortSignal} signal @param {Replaying} [replaying] @returns {Promise<Reading>} */
async function readOn(path, signal, replaying) {
  const response = await call(replaying ? `${path}&reading=${encodeURIComponent(replaying.reading)}` : path, { signal });
  return response.status === 202 ? { replaying: await response.json() } : { page: pageOf(await response.json()) };
}

/** @param {Turn} turn @returns {Element} */
function pageOf(turn) {
  const facts = [
    ["Began", new Date(turn.at).toLocaleString()],
    ["Cause", [turn.cause, ...marks(turn)]],
    ["Took", took(turn.ms)],
    ["Revision", turn.revision?.toString()],
  ];
  const part = (/** @type {string} */ title, /** @type {Element[]} */ content) => h("section", {}, h("h3", {}, title), content.length ? content : faint("None."));
  return h(
    "div",
    {},
    table(facts.filter(([, value]) => value)),
    part("Input", messages(turn.messages.filter((it) => it.incoming))),
    part("Calls", turn.calls.map((it) => exchange(turn, it))),
    part("Output", messages(turn.messages.filter((it) => !it.incoming))),
    part("Log", turn.logs === "" ? [] : [body(turn.logs)]),
  );
}

/** An answer that goes to two users would otherwise show each word twice. @param {Message[]} all @returns {Element[]} */
function messages(all) {
  const groups = [...Map.groupBy(all, (it) => it.connection)];
  return groups.flatMap(([connection, its]) => [...(groups.length > 1 ? [h("h4", {}, `Connection ${connection}`)] : []), ...boxes(its)]);
}

/** A streamed answer is hundreds of a WebSocket's messages, so those in a row share a box. @param {Message[]} all @returns {Element[]} */
function boxes(all) {
  /** @type {Message[][]} */
  const runs = [];
  const isLine = (/** @type {Message} */ it) => it.kind === "websocket" && typeof it.body === "string";
  for (const message of all) {
    const last = runs.at(-1)?.[0];
    if (last && isLine(last) && isLine(message)) runs.at(-1).push(message);
    else runs.push([message]);
  }
  return runs.map((run) => {
    if (run.length === 1) return body(run[0].body, run[0].head);
    return h("div", { class: "body" }, h("pre", {}, run.map((it) => h("span", { class: "message" }, it.body))));
  });
}

/** @param {Turn} turn @param {Call} it @returns {Element} */
function exchange(turn, it) {
  const summary = h("summary", {}, h("span", {}, `${it.method} ${it.url}`), timeline(turn, [it]), faint(outcome(it)));
  const element = h("details", { class: "call" }, summary);
  // Each call of a long turn may hold the whole conversation.
  element.addEventListener("toggle", () => element.append(...bodies(it)), { once: true });
  return element;
}

/** @param {Call} it @returns {Element[]} */
function bodies({ key, request, request_head, response, response_head }) {
  if (request === undefined) return [faint("Its bodies are not part of this turn's record.")];
  return [h("h4", {}, "Request ", faint(`with the key ${key}`)), body(request, request_head), h("h4", {}, "Response"), body(response, response_head)];
}
