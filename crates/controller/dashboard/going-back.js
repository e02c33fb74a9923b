// Forks or rewinds a program to just before the turn that is shown.

import { carryOut } from "./api.js";
import { byId, count, h, toast } from "./dom.js";
import { link } from "./turns.js";

/** `revisions` are the one that ran the turn, and the program's present one. @typedef {{name: string, path: string, id: number, turn: number, revisions: (number | undefined)[]}} Moment */

/** The form says which program it was drawn for, and the leader refuses if that is no longer the one with the name. @param {Moment} moment @param {boolean} mayRewind @returns {Element} */
export function controls(moment, mayRewind) {
  return h(
    "form",
    { "data-moment": JSON.stringify(moment) },
    h("button", { value: "fork" }, "Fork before this turn"),
    ...(mayRewind ? [h("button", { value: "rewind" }, "Rewind to before this turn")] : []),
  );
}

byId("going-back").addEventListener("submit", (event) => {
  event.preventDefault();
  const moment = JSON.parse(/** @type {HTMLElement} */ (event.target).dataset.moment);
  const act = /** @type {HTMLButtonElement} */ (event.submitter).value === "fork" ? fork : rewind;
  act(moment).catch((error) => toast(error.message));
});

/** A repeat that carries the same text is not carried out again. @returns {string} */
const unique = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** @param {Moment} moment @returns {Promise<void>} */
async function fork({ name, path, id, turn }) {
  const chosen = prompt("The fork sends nothing until it is released. Its name:", `${name.split("/").at(-1)}-before-${turn}`);
  if (!chosen) return;
  toast(`fork ${name}…`);
  await carryOut(`${path}/fork?id=${id}`, { name: chosen, before: turn, request: unique() });
  toast(`fork ${name}: done`);
  location.hash = link(chosen);
}

/** @param {Moment} moment @returns {Promise<void>} */
async function rewind({ name, path, id, turn, revisions: [then, now] }) {
  const code = then ? `the code of revision ${then}` : "the code that it had then";
  const warning = then === now ? "" : " That is not its present revision, and no earlier release or rollback will replace its code.";
  if (!confirm(`${name} will forget turn ${turn} and all later ones, and its connections will end. Calls that it has made are not undone. It will run ${code}.${warning}`)) return;
  toast(`rewind ${name}…`);
  const done = await (await carryOut(`${path}/rewind?id=${id}`, { before: turn, request: unique() })).json();
  toast(`rewind ${name}: done. The paused fork ${done.fork} keeps what it left behind, with ${count(done.effects.length + done.unlisted_effects, "call")}.`);
  location.hash = link(name);
}
