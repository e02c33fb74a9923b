// Whether the page is being unloaded, if there is one.

export let isPageLeaving = false;

/** @type {Set<() => void>} Told of each change. A listener of their own would miss the event during which it was added. */
export const pageFollowers = new Set();

for (const type of ["pagehide", "pageshow"]) {
  globalThis.addEventListener?.(type, () => {
    if (isPageLeaving === (type === "pagehide")) return;
    isPageLeaving = !isPageLeaving;
    pageFollowers.forEach((follow) => follow());
  });
}
