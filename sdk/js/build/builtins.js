// Makes an import of a built-in module a lookup in the SDK's table, guest/node/modules.js.

import { builtinModules } from "node:module";

// Libraries write `process/` to get a package of that name, where we want the real one.
const CANDIDATES = new RegExp(`^(node:.*|driftwood|process/|${builtinModules.join("|")})$`);

/** A plugin for esbuild. `isOurs` gets the imported name and the importing file. */
export const builtins = (isOurs) => ({
  name: "builtins",
  setup(bundler) {
    bundler.onResolve({ filter: CANDIDATES }, ({ path, importer }) => {
      const name = path.replace(/\/$/, "");
      const short = name.replace(/^node:/, "");
      if (isOurs(name, importer)) return { path: builtinModules.includes(short) ? short : name, namespace: "builtin" };
    });
    bundler.onLoad({ filter: /^/, namespace: "builtin" }, ({ path }) => ({
      contents: `module.exports = __driftwood.require(${JSON.stringify(path)});`,
    }));
  },
});
