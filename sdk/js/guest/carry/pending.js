// The project's functions that have begun or are due, and have not ended. build/labels.js names them.
//
// The engine shows no stack and no closure, so each async function counts itself in and out.

import { isFixed, resumed } from "./names.js";
import { isStateless, storedOn } from "./stateless.js";

/** @import { Names } from "./names.js" */

/** @type {Map<string, number>} */
const running = new Map();
/** The locals of async functions that outlast a pass of their loops, with commas between them. @type {Map<string, string>} */
const locals = new Map();
/** @type {Map<{ isPending?: boolean }, string>} */
const timers = new Map();
let timersMax = 64;
/** The open WebSockets of users, each with the name of the function that has been given it. @type {Set<{ handler?: string, object?: object }>} */
const sockets = new Set();

Object.assign(__driftwood, {
  /** @param {string} label @param {string} [held] */
  begin(label, held) {
    running.set(label, (running.get(label) ?? 0) + 1);
    if (held) locals.set(label, held);
  },
  /** For a promise that is about to be given a callback. One more changes no order, and hides no rejection. @param {string} label @param {any} promise */
  awaiting(label, promise) {
    if (promise instanceof Promise && promise.constructor === Promise) {
      const end = () => __driftwood.end(label);
      __driftwood.begin(label);
      promise.then(end, end);
    }
    return promise;
  },
  end: (/** @type {string} */ label) => running.set(label, running.get(label) - 1),
  /** @param {string} label @param {any} timer Or a function that sets timers, such as a debounced one. */
  timer(label, timer) {
    if (typeof timer === "function") return new Proxy(timer, { apply: (...call) => deferAs(label, () => Reflect.apply(...call)) });
    if (timers.size >= timersMax) forgetEndedTimers();
    timers.set(timer, label);
    return timer;
  },
});

/** The label of the timers that a library sets just now. @type {string | undefined} */
let deferringAs;

/** @param {string} label @param {() => unknown} run */
function deferAs(label, run) {
  const outer = deferringAs;
  deferringAs = label;
  try {
    return run();
  } finally {
    deferringAs = outer;
  }
}

/** Returns what the new timer is to run. That may set the next one. @param {{ isPending?: boolean }} timer @param {() => unknown} run */
export function noteTimer(timer, run) {
  const label = deferringAs;
  if (label === undefined) return run;
  __driftwood.timer(label, timer);
  return () => deferAs(label, run);
}

function forgetEndedTimers() {
  for (const timer of timers.keys()) if (!timer?.isPending) timers.delete(timer);
  timersMax = 2 * timers.size + 64;
}

/** Returns what to call once it is closed. @param {string} [handler] @param {object} [object] */
export function noteSocket(handler, object) {
  const socket = { handler, object };
  sockets.add(socket);
  return () => sockets.delete(socket);
}

/**
 * Those that may be abandoned, and the others. A name may leave out its module or what encloses it, if only one label ends like that.
 * @param {string[]} restart @param {boolean} isPaused A paused program's would wait for ever. @param {Names} names
 */
export function findPending(restart, isPaused, names) {
  forgetEndedTimers();
  const found = [...[...running].filter(([, count]) => count > 0).map(([label]) => label), ...timers.values()];
  const every = new Set([...running.keys(), ...timers.values()]);
  const meant = new Set(restart);
  for (const name of restart) {
    const fitting = [...every].filter((it) => it.endsWith(`.${name}`));
    if (fitting.length === 1 && !every.has(name)) meant.add(fitting[0]);
  }
  // Whatever a handler keeps for its socket is in closures.
  for (const { handler } of sockets) found.push(restart.includes(handler) ? handler : "websocket");
  /** @type {Record<string, string[]>[]} */
  const [abandoned, waiting] = [Object.create(null), Object.create(null)];
  for (const label of found.sort()) (isPaused || meant.has(label) ? abandoned : waiting)[label] = [];
  const captured = [...(resumed ?? []).flatMap(stateIn), ...[...sockets].flatMap((it) => storedOn(it.object ?? {}).map((key) => `socket.${key}`))];
  const holding = Object.keys(waiting).map((label) => {
    const own = locals.get(label)?.split(",").filter((it) => !names.all.has(`${label}.${it}`)) ?? [];
    return /** @type {[string, string[]]} */ ([label, [...own, ...(label === "websocket" ? captured : [])]]);
  });
  return { abandoned, waiting, holding: Object.fromEntries(holding.filter(([, held]) => held.length > 0).map(([label, held]) => [label, [...new Set(held)]])) };
}

/** @param {{ facts: string, get(): any }} declaration @returns {string[]} */
function stateIn({ facts, get }) {
  const { name, kind } = JSON.parse(facts);
  try {
    return isStateless(get()) || (kind === "const" && isFixed(get(), new Set())) ? [] : [name];
  } catch {
    // Its declaration has yet to run.
    return [name];
  }
}
