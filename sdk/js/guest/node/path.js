// `node:path`, as on Linux.

import path from "path-browserify";

const { format: formatWithoutDot } = path;

/** Node.js adds the dot that an extension lacks. */
const format = (parts) => formatWithoutDot(/^[^.]/.test(parts.ext ?? "") ? { ...parts, ext: `.${parts.ext}` } : parts);

// Archivers check names with it on every system.
Object.defineProperty(path, "win32", { get: () => __driftwood.require("path/win32") });

export default Object.assign(path, { format, toNamespacedPath: (name) => name });
