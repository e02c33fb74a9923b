// Makes `console` print as Node's does. The engine's shows no stacks, and knows no `%s`.

import { print } from "driftwood:host/stdio@0.1.0";

import { format, inspect } from "./inspect.js";

export { print };

const encoder = new TextEncoder();

const printer = (toStderr) => (...values) => print(toStderr, encoder.encode(`${format(...values)}\n`));
const [log, error] = [printer(false), printer(true)];

Object.assign(console, {
  log,
  debug: log,
  info: log,
  error,
  warn: error,
  dir: (value, options) => log(inspect(value, options)),
  trace: (...values) => error(Object.assign(new Error(format(...values)), { name: "Trace" }).stack),
});
