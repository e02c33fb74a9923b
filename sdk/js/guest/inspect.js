// Node's own code for showing values. It lists the language's built-ins as it loads, and takes for
// granted one that an engine without threads does not have.

globalThis.Atomics = {};
export const { format, formatWithOptions, inspect, stripVTControlCharacters } = require("node-inspect-extracted");
delete globalThis.Atomics;
