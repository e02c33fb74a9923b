// Prints what each part of the platform does. The test runs it in Node.js too, and wants the
// same output, so nothing that it prints may depend on the machine.

import "./context.js";
import "./modules.js";
import "./text.js";
import { runProbes } from "./probes.js";

await runProbes();
