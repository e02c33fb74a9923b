// Runs callbacks in the order of their deadlines. Of its own timers that are due, the engine runs
// the oldest first, so it is given only the earliest of ours.

import { now } from "wasi:clocks/monotonic-clock@0.2.0";

import { cancelTask, scheduleTask, taskNumber } from "./lifetime.js";

/** Sorted by `rankMs`, and then by `number`. */
const pending = [];
let lastNumber = 0;
/** The deadline that the engine's timer is set for, and that timer. */
let armed, task;
/** When the running task first set a deadline. */
let first = {};

const nowMs = () => Number(now()) / 1e6;

/** Runs `callback` as a task in `delayMs`, and not before what is due sooner than `orderMs` from now. */
export function addDeadline(callback, delayMs, orderMs) {
  const startMs = nowMs();
  if (first.taskNumber !== taskNumber) first = { taskNumber, startMs };
  // An immediate comes before every timer that its task has set, however long that task takes.
  const rankMs = orderMs === 0 ? first.startMs : startMs + orderMs;
  const deadline = { callback, dueMs: startMs + delayMs, rankMs, number: ++lastNumber };
  pending.splice(placeOf(deadline), 0, deadline);
  arm(startMs);
  return deadline;
}

export function removeDeadline(deadline) {
  const at = placeOf(deadline);
  if (pending[at] !== deadline) return;
  pending.splice(at, 1);
  arm();
}

function placeOf({ rankMs, number }) {
  let [low, high] = [0, pending.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if ((pending[middle].rankMs - rankMs || pending[middle].number - number) < 0) low = middle + 1;
    else high = middle;
  }
  return low;
}

function arm(timeMs) {
  if (armed === pending[0]) return;
  if (armed) cancelTask(task);
  armed = pending[0];
  // The sum of a time and a delay is rounded, which must not add a millisecond.
  if (armed) task = scheduleTask(fire, Math.max(Math.ceil(armed.dueMs - (timeMs ?? nowMs()) - 0.001), 0));
}

function fire() {
  const { callback } = pending.shift();
  armed = undefined;
  arm();
  callback();
}
