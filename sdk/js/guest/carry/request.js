// Answers the host's requests for `/.driftwood/state` in front of the program's server, if they have the plan of an `[upgrade]`.

import { latin1Bytes } from "../bytes.js";
import { sendState } from "../state.js";
import { give } from "./giving.js";
import { servesState } from "./names.js";
import { take } from "./taking.js";

const PLAN_HEADER = "driftwood-upgrade";

/**
 * The old code's handlers come first. A state comes with a plan only if that has made it. No user can send this target.
 * @param {string[]} line @param {Headers} headers @param {boolean} hasHandler
 */
export function isByPlan([method, target], headers, hasHandler) {
  return target === "/.driftwood/state" && headers.has(PLAN_HEADER) && (method === "PUT" || !(hasHandler || servesState));
}

/** The same for a head that has not been read, in a program that does not use `serve`. @param {string} head */
export function isHeadByPlan(head) {
  const line = head.split(" ", 2);
  return line[1] === "/.driftwood/state" && isByPlan(line, new Headers(head.toLowerCase().includes(`\r\n${PLAN_HEADER}:`) ? { [PLAN_HEADER]: "" } : {}), false);
}

/** @param {import("../connection.js").Connection} connection @param {{ line: string[], headers: Headers }} head */
export async function answerByPlan(connection, { line: [method], headers }) {
  const plan = JSON.parse(new TextDecoder().decode(latin1Bytes(headers.get(PLAN_HEADER))));
  const state = method === "PUT" && (await connection.read(Number(headers.get("content-length"))));
  /** @type {import("./answers.js").Answer} */
  let answer;
  try {
    answer = state ? take(plan, state) : give(plan);
  } catch (error) {
    answer = [500, String(error)];
  }
  await sendState(connection, answer, "1, variables");
}
