// The part of the project that is not in the engine's snapshot. See build/split.js.

import { read } from "driftwood:host/files@0.1.0";

/** Its `code`, the `positions` for stacks, and the name of the `main` file. @type {Record<string, any>} */
export const script = {};

export function loadScript() {
  const bytes = read("driftwood-script.json");
  if (!bytes) throw new Error("this module has lost the file with its script; make it again with `driftwood build`");
  Object.assign(script, JSON.parse(new TextDecoder().decode(bytes)));
}
