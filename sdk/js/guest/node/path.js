// `node:path`, as on Linux.

import path from "path-browserify";

const { format: formatWithoutDot } = path;

/** Node.js adds the dot that an extension lacks. */
const format = (parts) => formatWithoutDot(/^[^.]/.test(parts.ext ?? "") ? { ...parts, ext: `.${parts.ext}` } : parts);

export default Object.assign(path, { format, toNamespacedPath: (name) => name, win32: __driftwood.require("path/win32") });
