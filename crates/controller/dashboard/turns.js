// A program's turns, newest first, each with a timeline of its calls.

import { badge, byId, count, faint, grid, h, show } from "./dom.js";
import { know } from "./facts.js";
import { present } from "./present.js";

/** @import { Fact } from "./facts.js" */
/** @import { Call, Missing, Turn, TurnList } from "./views.js" */

const PAGE = 20;

/** @param {string} name @param {Record<string, string | number>} more @returns {string} */
export const link = (name, more = {}) => `#${new URLSearchParams([["program", name], ...Object.entries(more).map(([key, it]) => [key, String(it)])])}`;

/** @param {number?} ms @returns {string} */
export const took = (ms) => (ms === null ? "unfinished" : ms < 1000 ? `${ms} ms` : ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`);

/** @param {Turn} turn @returns {Element[]} */
export const marks = (turn) => [turn.left_behind && "left behind", turn.incomplete && "incomplete"].filter(Boolean).map(badge);

/** @param {Call} call @returns {string} */
export const outcome = ({ status, ms }) => (status === null ? (ms === null ? "no answer yet" : "no answer") : `${status}, ${took(ms)}`);

/** Where these calls lie in their turn. One that has not ended reaches its end. @param {Turn} turn @param {Call[]} calls @returns {Element} */
export function timeline(turn, calls) {
  const length = Math.max(1, turn.ms ?? 0, ...turn.calls.map((it) => it.start_ms + (it.ms ?? 0))) * (turn.ms === null ? 1.1 : 1);
  const bars = calls.map((call) => {
    const tone = call.ms === null ? "warning" : call.status === null || call.status >= 400 ? "failed" : "restore";
    const [x, width] = [call.start_ms, call.ms ?? length - call.start_ms].map((ms) => (100 * ms) / length);
    const bar = { class: tone, x: Math.min(x, 99).toFixed(2), width: Math.max(width, 1).toFixed(2), height: 1 };
    return h("rect", bar);
  });
  return h("svg", { class: "calls", viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": "true" }, bars);
}

/** @param {string} name @param {string} path @param {number} id @param {URLSearchParams} address @returns {void} */
export function draw(name, path, id, address) {
  const before = Number(address.get("before")) || null;
  /** @type {Fact<TurnList>} */
  const fact = know(`${path}/turns?id=${id}&limit=${PAGE}${before ? `&before=${before}` : ""}`, { isSearch: true });
  present(byId("turns"), fact, (list) => listing(name, list));
  show(
    byId("older-turns"),
    before ? h("a", { href: link(name) }, "Newest turns") : null,
    fact.value?.more ? h("a", { href: link(name, { before: fact.value.turns[0].turn }) }, "Older turns") : null,
  );
}

/** @param {string} name @param {TurnList} list @returns {Element} */
function listing(name, { turns, missing }) {
  const rows = [
    ...turns.map((turn) => ({ number: turn.turn, cells: turnRow(name, turn) })),
    ...missing.map((gap) => ({ number: gap.first, cells: ["", "", "", "", "", faint(gapText(gap))] })),
  ];
  rows.sort((one, other) => other.number - one.number);
  return rows.length ? grid(["Turn", "Began", "Cause", "Took", "Timeline", "Calls"], rows.map((it) => it.cells)) : faint("None yet.");
}

/** @param {Missing} gap @returns {string} */
function gapText({ first, last, why }) {
  const which = last === null ? `Any turns from ${first} on are` : first === last ? `Turn ${first} is` : `Turns ${first} to ${last} are`;
  return `${which} missing: ${why}`;
}

/** @param {string} name @param {Turn} turn @returns {unknown[]} */
function turnRow(name, turn) {
  const { calls } = turn;
  const failed = calls.filter(({ status, ms }) => (status === null ? ms !== null : status >= 400)).length;
  const hosts = [...new Set(calls.map((it) => URL.parse(it.url)?.host ?? it.url))].slice(0, 3).join(", ");
  return [
    h("a", { href: link(name, { turn: turn.turn }) }, `Turn ${turn.turn}`),
    new Date(turn.at).toLocaleString(),
    [turn.cause, ...marks(turn)],
    took(turn.ms),
    timeline(turn, calls),
    calls.length ? `${count(calls.length, "call")} to ${hosts}${failed ? `; ${failed} failed` : ""}` : faint("None"),
  ];
}
