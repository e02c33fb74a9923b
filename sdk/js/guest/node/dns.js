// `node:dns`. The anchor resolves the names that a program connects to, and the program never sees
// their addresses. But servers look `localhost` up in order to listen on it.

import { isIP } from "node:net";

import { findModule } from "./modules.js";

export const promises = findModule("dns/promises");

export function lookup(name, ...rest) {
  const [callback, options] = [rest.pop(), rest.pop()];
  const address = name === "localhost" ? "127.0.0.1" : name;
  const family = isIP(address);
  if (!family) throw new Error(`${name} cannot be looked up on Driftwood: connect to it by name`);
  setImmediate(callback, null, ...(options?.all ? [[{ address, family }]] : [address, family]));
}
