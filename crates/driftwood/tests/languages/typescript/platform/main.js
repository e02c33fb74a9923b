// Prints what each part of the platform does. The test runs it in Node.js too, and wants the
// same output, so nothing that it prints may depend on the machine.

import { fileURLToPath } from "node:url";

import "./aws.js";
import "./backpressure.js";
import "./bodies.js";
import "./bytes.js";
import "./completions.js";
import "./computed.js";
import "./context.js";
import "./corners.js";
import "./files.js";
import "./http.js";
import "./keys.js";
import "./modules.js";
import "./order.js";
import "./patterns.js";
import "./pieces.js";
import "./servers.js";
import "./streamed-bodies.js";
import "./zones.js";
import "./text.js";
import { ENDINGS } from "./endings.js";
import { probe, runProbes } from "./probes.js";

probe("this file is the main one", () => [import.meta.main ?? true, process.argv[1] === fileURLToPath(import.meta.url)]);

const [ending] = process.argv.slice(2);
if (!ending) await runProbes();
else if (ending === "waits-for-ever") await ENDINGS[ending]();
else ENDINGS[ending]();
