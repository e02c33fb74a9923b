// Puts a fact on the page, with its age if it is old.

import { h, show } from "./dom.js";

/** @import { Fact } from "./facts.js" */

/** @param {number} ms @returns {string} */
export function duration(ms) {
  const seconds = Math.round(ms / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

/** @param {Fact<unknown>} fact @returns {Element} */
export function caveat(fact) {
  if (!fact.isOld) return h("p", { class: "caveat" }, fact.value === undefined ? "Loading…" : null);
  const why = fact.refusal ? fact.error.message : "the controller has not answered";
  const text = fact.value === undefined ? `Unknown: ${why}` : `As of ${duration(fact.ageMs)} ago: ${why.split("\n")[0]}`;
  return h("p", { class: "caveat" }, text);
}

/**
 * What is old loses its colours, and its controls do nothing.
 * @template T @param {Element} target @param {Fact<T>} fact @param {(value: T) => unknown} draw @returns {void}
 */
export function present(target, fact, draw) {
  show(target, caveat(fact), h("fieldset", fact.isOld ? { disabled: "" } : {}, fact.value === undefined ? null : draw(fact.value)));
}
