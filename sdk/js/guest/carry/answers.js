// What both sides of a hand-over have in common.
//
// `give` runs in the old code and `take` in the new. Each returns an HTTP status and a body. The state is a line of
// findings, a line with the variables, and the bytes of their buffers. **Later releases must read it.** That of 0.5.0 has no
// `origins`, `shared`, `shapes` or `enums`, and its code passes over them.
// crates/protocol/src/plan.rs has the plan, and dry_run.rs beside it the findings.

import { CannotCarry } from "./packing.js";

/** @import { Place } from "./names.js" */
/**
 * @typedef {{ keep: { new: string, old: string }[], drop: string[], restart: string[], is_reversed: boolean, is_paused: boolean, is_dry_run: boolean }} Plan
 * @typedef {[number, string | Uint8Array]} Answer
 * @typedef {Map<string, string>} Refused
 * @typedef {{ name: string, value: any, from: number, to: number, origin?: number }} Variable Its own objects are those entries.
 */
/**
 * An object that the kept variables have in common with what comes from the new code.
 * @typedef {object} Shared
 * @property {string} name
 * @property {string[]} steps
 * @property {number} index Its entry.
 * @property {boolean} isHolder It holds a kept part, and is no constant.
 */

export const [REFUSED, MUST_WAIT] = [409, 503];

/** @type {(place: Place | string | undefined) => place is Place} */
export const isPlace = (place) => typeof place === "object";

/** @type {(refused: Refused) => Answer} */
export const refusal = (refused) => [REFUSED, [...refused].map(([name, why]) => `\`${name}\` ${why}`).join("; ")];

/** @param {string} name @param {Refused} refused @param {() => void} step */
export function attempt(name, refused, step) {
  try {
    step();
    return true;
  } catch (error) {
    if (!refused.has(name)) refused.set(name, error instanceof CannotCarry ? error.message : `cannot be carried: ${error}`);
    return false;
  }
}
