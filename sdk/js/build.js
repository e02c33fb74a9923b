// Turns a TypeScript or JavaScript project into a component. `driftwood build` runs this, once it
// has installed the project's dependencies and run prepare.js.
//
// Usage: node build.js MAIN WORK. It leaves WORK/component.wasm.

import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { bundleProject } from "./build/project.js";
import { makeComponent } from "./build/snapshot.js";

const [main, work] = process.argv.slice(2);

try {
  await writeFile(join(work, "component.wasm"), await makeComponent(await bundleProject(main), work));
} catch (error) {
  console.error(error.message ?? error);
  process.exitCode = 1;
}
