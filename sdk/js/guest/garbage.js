// Has the collector run. The engine has no call for that, but it runs whenever buffers have grown by half.

import { hold, release, scheduleTask } from "./lifetime.js";

const PIECE_BYTES = 256 << 10;
/** Each step is a quarter of all before it, so these reach the end of any heap. */
const STEPS = 40;

/** @type {Promise<void> | undefined} */
export let collection;

/**
 * A weak reference keeps its target for the rest of a task that has made or read it. So this takes another task, and a witness for each look.
 * @param {(collect: () => void) => void} around What to do in that task.
 */
export function collectGarbage(around = (collect) => collect()) {
  collection ??= new Promise((resolve) => {
    const witnesses = Array.from({ length: STEPS }, () => new WeakRef({}));
    hold(witnesses);
    scheduleTask(() => {
      around(() => wasteUntilCollected(witnesses));
      collection = undefined;
      release(witnesses);
      resolve();
    }, 0);
  });
}

/** @param {WeakRef<object>[]} witnesses */
function wasteUntilCollected(witnesses) {
  let wastedBytes = 0;
  for (const witness of witnesses) {
    for (const goal = wastedBytes * 1.25; wastedBytes <= goal; ) wastedBytes += new ArrayBuffer(PIECE_BYTES).byteLength;
    if (!witness.deref()) break;
  }
}
