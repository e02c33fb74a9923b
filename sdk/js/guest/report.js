// Errors that nobody caught. They are logged, and the program goes on.

/** The engine adds and removes the promises. See build/rejections.js. */
const { unhandledRejections } = globalThis;
delete globalThis.unhandledRejections;

export function report(error) {
  console.error("Uncaught", error);
}

/** Calls back into the project, whose failure must be seen but must not end the program. */
export function callBack(callback, receiver, ...args) {
  try {
    const result = callback.apply(receiver, args);
    if (result instanceof Promise) result.catch((error) => tell("unhandledRejection", error, result) || report(error));
  } catch (error) {
    tell("uncaughtException", error, "uncaughtException") || report(error);
  }
}

/** Call it only when no microtask is waiting, since one might yet add a handler. */
export function reportRejections() {
  if (unhandledRejections.size === 0) return;
  for (const promise of unhandledRejections) {
    promise.catch((error) => tell("unhandledRejection", error, promise) || console.error("Uncaught (in promise)", error));
  }
  unhandledRejections.clear();
}

/** Returns whether the project has dealt with it. */
function tell(event, ...details) {
  try {
    return process.emit(event, ...details);
  } catch (error) {
    report(error);
  }
}
