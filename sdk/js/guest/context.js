// The context that follows a chain of callbacks and awaits, on which AsyncLocalStorage rests.
//
// A context is a map from storages to values, and is never changed. Whatever runs later takes along
// the one that was current when it was set up: async functions because the build rewrites them (see
// build/rewrite.js), and callbacks because the functions that take them are wrapped here.
//
// Whatever sets a context puts the old one back when it stops running. So a job that nothing here
// knows of finds no context, and never that of the job before it.

import { usesContext } from "./project.js";

const ROOT = new Map();
const ITERATOR_METHODS = ["next", "return", "throw"];

/** Is false, which saves the wrapping, unless the project mentions `async_hooks`. */
export const isCarried = usesContext;

/** Whether a call of an async generator's `next`, `return` or `throw` is on the stack. */
let isDriven = false;

// What rewritten code calls.
Object.assign(__driftwood, {
  context: ROOT,
  first: (value) => value,
  carry: (value) => value,
  constructorFor: (Class) => Class,
  iterate: (iterable) => iterable,

  /** `outer` is what `resume` returned, if the function has been suspended before. */
  suspend(value, _saved, outer) {
    const carried = __driftwood.carry(value);
    if (outer) __driftwood.context = outer;
    return carried;
  },

  /** Returns the context to put back. A generator that its caller resumes runs in the caller's. */
  resume(saved) {
    if (isDriven) return null;
    const outer = __driftwood.context;
    __driftwood.context = saved;
    return outer;
  },

  resumedContext: (saved) => (isDriven ? __driftwood.context : saved),
});

export const currentContext = () => __driftwood.context;

export function enterContext(context = ROOT) {
  __driftwood.context = context;
}

export function inContext(context, callback, receiver, args) {
  const outer = __driftwood.context;
  __driftwood.context = context;
  try {
    return Reflect.apply(callback, receiver, args);
  } finally {
    __driftwood.context = outer;
  }
}

/** Whatever is not a function is returned as it is. */
export function bindContext(callback) {
  if (!isCarried || typeof callback !== "function") return callback;
  const { context } = __driftwood;
  return function (...args) {
    return inContext(context, callback, this, args);
  };
}

if (isCarried) carryContextIntoCallbacks();

function carryContextIntoCallbacks() {
  Object.setPrototypeOf(CarryingPromise, Promise).prototype = Promise.prototype;
  Object.assign(__driftwood, { carry, constructorFor: (Class) => (Class === Promise ? CarryingPromise : Class), iterate });

  const { then, finally: andFinally } = Promise.prototype;
  const { resolve, try: attempt, withResolvers } = Promise;
  Object.assign(Promise.prototype, {
    then(onFulfilled, onRejected) {
      return then.call(this, bindContext(carryResult(onFulfilled)), bindContext(carryResult(onRejected)));
    },
    finally(callback) {
      return andFinally.call(this, carryResult(callback));
    },
  });
  // `all`, `race` and the like call `resolve`.
  Object.assign(Promise, {
    resolve(value) {
      return resolve.call(this, value?.constructor === this ? value : carry(value));
    },
    try(callback, ...args) {
      return attempt.call(this, carryResult(callback), ...args);
    },
    withResolvers() {
      const resolvers = withResolvers.call(this);
      return { ...resolvers, resolve: carryInto(resolvers.resolve) };
    },
  });

  const { fromAsync } = Array;
  Array.fromAsync = function (items, map, receiver) {
    const context = currentContext();
    return fromAsync.call(this, iterate(items, () => context), bindContext(carryResult(map)), receiver);
  };

  const generators = Object.getPrototypeOf(async function* () {}).prototype;
  for (const name of ITERATOR_METHODS) {
    const original = generators[name];
    generators[name] = function (...args) {
      const wasDriven = isDriven;
      isDriven = true;
      try {
        return inContext(currentContext(), original, this, args);
      } finally {
        isDriven = wasDriven;
      }
    };
  }

  // A generator awaits what `return` is given before it goes on, and does so in its caller's context.
  // The engine's job for that comes between these two.
  const { return: finish } = generators;
  generators.return = function (value) {
    const [context, awaited] = [currentContext(), Promise.resolve(value)];
    const drive = () => ((isDriven = true), enterContext(context));
    const stop = () => ((isDriven = false), enterContext());
    then.call(awaited, drive, drive);
    const step = finish.call(this, awaited);
    then.call(awaited, stop, stop);
    return step;
  };
}

/** The engine calls a thenable from a job of its own, and lazy queries do all their work there. */
function carry(value) {
  try {
    const then = value?.then;
    if (typeof then !== "function" || value.constructor === Promise) return value;
    return { then: bindContext((resolve, reject) => then.call(value, carryInto(resolve), reject)) };
  } catch {
    // The engine will make a rejection of it.
    return value;
  }
}

function carryResult(callback) {
  if (typeof callback !== "function") return callback;
  return function (...args) {
    return carry(Reflect.apply(callback, this, args));
  };
}

/** As in Node.js, a thenable that settles a promise runs in the context in which that was made. */
function carryInto(resolve) {
  return bindContext((value) => resolve(carry(value)));
}

/** Stands in for `Promise` after `new` and `extends`. */
function CarryingPromise(executor) {
  const carrying = typeof executor === "function" ? (resolve, reject) => executor(carryInto(resolve), reject) : executor;
  return Reflect.construct(Promise, [carrying], new.target);
}

/** For a `for await` or a `yield*`, which call their iterator after they have left their context. */
function iterate(iterable, contextOf) {
  const key = [Symbol.asyncIterator, Symbol.iterator].find((key) => iterable?.[key]);
  if (!key) return iterable;
  const iterator = iterable[key]();
  // The engine awaits an async iterator's steps, and a plain one's values.
  const carryStep = key === Symbol.asyncIterator ? carry : ({ done, value }) => ({ done, value: carry(value) });
  const bound = {};
  for (const name of ITERATOR_METHODS) {
    if (iterator[name]) bound[name] = (...args) => inContext(contextOf(), () => carryStep(iterator[name](...args)), undefined, []);
  }
  return { [key]: () => bound };
}
