// The program's tasks, and its end when it has nothing left to wait for, as in Node.js.
//
// The engine ends it when `run` returns, and traps if it runs out of work before that, so the work
// in progress, and the tasks that could finish it, have to be counted here.

import { enterContext } from "./context.js";
import { reportRejections } from "./report.js";

/** Looking after every task would double the number of times that a program is woken. */
const REJECTION_CHECK_MS = 1000;

const { setTimeout: setEngineTimer, clearTimeout: clearEngineTimer } = globalThis;

/** Timers, connections, and the promises of requests and reads. */
const busy = new Set();
/** The ids of the tasks that have yet to run. */
const tasks = new Set();
/** Until `whenIdle` is called, the project is still in its top level. Node.js has a code for that. */
let handleStuck = () => {
  console.error("The program has nothing left to wait for, and an `await` at its top level has not returned.");
  process.exit(13);
};
let handleIdle;
let isCheckScheduled = false;

/** Counts the tasks that have begun. */
export let taskNumber = 0;

/** Runs `callback` as a task of its own, which does not keep the program alive. Returns an id. */
export function scheduleTask(callback, delayMs) {
  const id = setEngineTimer(() => {
    tasks.delete(id);
    beginTask();
    callback();
  }, delayMs);
  tasks.add(id);
  return id;
}

export function cancelTask(id) {
  if (tasks.delete(id)) clearEngineTimer(id);
}

/** The engine has no hook for the end of a task, so a task's rejections are reported by the next. */
export function beginTask() {
  taskNumber += 1;
  enterContext();
  reportRejections();
  if (isCheckScheduled) return;
  isCheckScheduled = true;
  setEngineTimer(() => {
    isCheckScheduled = false;
    enterContext();
    reportRejections();
    if (tasks.size === 0) scheduleTask(endIfStuck, 0);
  }, REJECTION_CHECK_MS);
}

/** With no task to come, no work can finish: a stream that nobody writes to, or an answer that nobody reads. */
function endIfStuck() {
  if (tasks.size > 0) return;
  busy.clear();
  handleStuck();
}

export function hold(work) {
  busy.add(work);
}

export function release(work) {
  busy.delete(work);
  // Let the code that was waiting for that work start more before checking for idleness.
  if (busy.size === 0) scheduleTask(() => busy.size === 0 && handleIdle?.(), 0);
}

export function whenIdle() {
  return new Promise((resolve) => {
    handleIdle = handleStuck = resolve;
    release();
  });
}

export let isServer = false;

/** A server does not pay for counting every read. In case it is closed, fetch.js counts its waits for the host. */
export function becomeServer() {
  isServer = true;
}

export function keepAliveWhileReading() {
  countCalls(globalThis, ["fetch"]);
  countCalls(ReadableStream.prototype, ["pipeTo"]);
  __driftwood.counted = counted;
}

/** Wraps the function that a new promise is given, so that the program lives until that settles. */
function counted(start) {
  if (isServer) return start;
  return (resolve, reject) => {
    hold(start);
    const releasing = (settle) => (outcome) => (release(start), settle(outcome));
    start(releasing(resolve), releasing(reject));
  };
}

function countCalls(owner, names) {
  const { then } = Promise.prototype;
  for (const name of names) {
    const original = owner[name];
    owner[name] = function (...args) {
      const promise = original.apply(this, args);
      if (isServer) return promise;
      hold(promise);
      const fail = (error) => {
        release(promise);
        throw error;
      };
      return then.call(promise, (value) => (release(promise), value), fail);
    };
  }
}
