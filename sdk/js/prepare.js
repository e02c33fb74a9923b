// Does the part of a build that is the same for every project. `driftwood build` runs this once for
// each version of the SDK, and it leaves its results in prepared/.

import { mkdir, writeFile } from "node:fs/promises";

import { prepareEngine } from "./build/engine.js";
import { bundleRuntime, stubNames } from "./build/runtime.js";
import { PREPARED } from "./build/snapshot.js";

await mkdir(PREPARED.dir, { recursive: true });
await writeFile(PREPARED.runtime, await bundleRuntime());
await writeFile(PREPARED.stubNames, stubNames());
await prepareEngine();
