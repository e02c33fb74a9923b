// The project's functions that have begun or are due, and have not ended. build/labels.js names them.
//
// The engine shows no stack and no closure, so each async function counts itself in and out.

/** @type {Map<string, number>} */
const running = new Map();
/** @type {Map<{ isPending?: boolean }, string>} */
const timers = new Map();
let timersMax = 64;
/** The open WebSockets of users, each with the name of the function that has been given it. @type {Set<{ handler?: string }>} */
const sockets = new Set();

Object.assign(__driftwood, {
  begin: (/** @type {string} */ label) => running.set(label, (running.get(label) ?? 0) + 1),
  end: (/** @type {string} */ label) => running.set(label, running.get(label) - 1),
  /** @param {string} label @param {{ isPending?: boolean }} timer */
  timer(label, timer) {
    if (timers.size >= timersMax) forgetEndedTimers();
    timers.set(timer, label);
    return timer;
  },
});

function forgetEndedTimers() {
  for (const timer of timers.keys()) if (!timer?.isPending) timers.delete(timer);
  timersMax = 2 * timers.size + 64;
}

/** Returns what to call once it is closed. @param {string} [handler] */
export function noteSocket(handler) {
  const socket = { handler };
  sockets.add(socket);
  return () => sockets.delete(socket);
}

/**
 * Those that may be abandoned, and the others. A name may leave out its module or what encloses it, if only one label ends like that.
 * @param {string[]} restart @param {boolean} isPaused A paused program's would wait for ever.
 */
export function findPending(restart, isPaused) {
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
  return { abandoned, waiting };
}
