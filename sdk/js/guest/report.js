// Errors that nobody caught. They are logged, and the program goes on, but it can no longer end well.

/** The engine adds and removes the promises. See build/rejections.js. */
const { unhandledRejections } = globalThis;
delete globalThis.unhandledRejections;

/** Whether an error has come up at which Node.js would have exited with 1. */
export let hasFailed = false;

export function report(error, heading = "Uncaught") {
  hasFailed = true;
  console.error(heading, error);
}

/** Calls back into the project, whose failure must be seen but must not end the program. */
export function callBack(callback, receiver, ...args) {
  try {
    const result = callback.apply(receiver, args);
    if (result instanceof Promise) result.catch((error) => tellOfRejection(error, result) || report(error));
  } catch (error) {
    tell("uncaughtException", error, "uncaughtException") || report(error);
  }
}

/** Call it only when no microtask is waiting, since one might yet add a handler. */
export function reportRejections() {
  if (unhandledRejections.size === 0) return;
  // A reason can be had only from a microtask, and the task that is starting may exit before then.
  hasFailed ||= process.listenerCount("unhandledRejection") + process.listenerCount("uncaughtException") === 0;
  for (const promise of unhandledRejections) {
    promise.catch((error) => tellOfRejection(error, promise) || report(error, "Uncaught (in promise)"));
  }
  unhandledRejections.clear();
}

const tellOfRejection = (error, promise) => tell("unhandledRejection", error, promise) || tell("uncaughtException", error, "unhandledRejection");

/** Returns whether the project has dealt with it. */
function tell(event, ...details) {
  try {
    return process.emit(event, ...details);
  } catch (error) {
    report(error);
  }
}
