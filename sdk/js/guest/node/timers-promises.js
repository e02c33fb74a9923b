// `node:timers/promises`.

import * as timers from "../timers.js";
import { abortError } from "./events.js";

export function setTimeout(delayMs, value, { signal, ref = true } = {}) {
  return new Promise((resolve, reject) => {
    if (signal?.aborted) throw abortError(signal);
    const handleAbort = () => {
      timer.close();
      reject(abortError(signal));
    };
    const timer = timers.setTimeout(() => {
      signal?.removeEventListener("abort", handleAbort);
      resolve(value);
    }, delayMs);
    if (!ref) timer.unref();
    signal?.addEventListener("abort", handleAbort);
  });
}

export const setImmediate = (value, options) => setTimeout(0, value, options);

export async function* setInterval(delayMs, value, options) {
  for (;;) yield await setTimeout(delayMs, value, options);
}

export const scheduler = { wait: (delayMs, options) => setTimeout(delayMs, undefined, options), yield: () => setImmediate() };
