// `node:path`, as on Linux.

import path from "path-browserify";

export default Object.assign(path, { toNamespacedPath: (name) => name, win32: __driftwood.require("path/win32") });
