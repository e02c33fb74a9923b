// Answers the host's requests for `/.driftwood/state` in an upgrade, from two of the author's handlers.

import { writeHead } from "./http.js";
import { report } from "./report.js";

/**
 * Whether the request is the host's, and the author has a handler for it. No user can send this target,
 * whereas a parsed URL has many spellings.
 */
export function isAboutState([method, target], { saveState, restoreState }) {
  return target === "/.driftwood/state" && Boolean(method === "GET" ? saveState : restoreState);
}

export async function answerAboutState(connection, request, handlers) {
  const answer = await carryOut(request, handlers).catch((error) => {
    report(error);
    return [500, String(error)];
  });
  await sendState(connection, answer, "1");
}

export async function sendState(connection, [status, content], mark) {
  const body = typeof content === "string" ? new TextEncoder().encode(content) : content;
  writeHead(connection, `HTTP/1.1 ${status} `, [["driftwood-state", mark], ["content-length", body.length]]);
  connection.write(body);
  await connection.close();
}

async function carryOut(request, handlers) {
  if (request.method !== "GET") {
    const result = await handlers.restoreState(new Uint8Array(await request.arrayBuffer()));
    if (/Generator$/.test(result?.[Symbol.toStringTag])) throw new TypeError("`restoreState` must not be a generator");
    return [200, ""];
  }
  // It is not awaited, as a message could be handled between taking the state and sending it.
  const state = handlers.saveState() ?? null;
  if (state === null) return [503, ""];
  if (typeof state === "string" || state instanceof Uint8Array) return [200, state];
  throw new TypeError("`saveState` must return a string, a Uint8Array, or null while it is busy");
}
