// What `import.meta`, `__dirname`, `__filename` and `require.main` say. The build has each of them read `__driftwoodFile`.
//
// The main file has a variable of that name, and every other file gets this global. So the usual tests of
// whether a file is the one that was run hold only there.

import { script } from "./script.js";

/** @type {(name: string, main: boolean) => object} */
const metaOf = (name, main) => ({ url: `file:///${name}`, dirname: "/", filename: `/${name}`, main });

Object.defineProperty(globalThis, "__driftwoodFile", { value: { meta: metaOf("module.js", false) } });

/** @param {object} [module] Its own, if it is CommonJS. */
__driftwood.mainFile = (module) => ({ meta: metaOf(script.main, true), module });
