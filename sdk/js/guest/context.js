// The context that follows a chain of callbacks and awaits, on which AsyncLocalStorage rests.
//
// A context is a map from storages to values, and is never changed. Whatever runs later takes along
// the one that was current when it was set up: async functions because the build rewrites them (see
// build/rewrite.js), and callbacks because the functions that take them are wrapped here.

const ROOT = new Map();
const STREAM_CALLBACKS = ["start", "pull", "cancel", "transform", "flush", "write", "close", "abort"];

/** Stays false, which saves the wrapping, unless the project mentions `async_hooks`. */
export let isCarried = false;

Object.assign(__driftwood, {
  context: ROOT,
  first: (value) => value,
  carry: (value) => value,
  resume(value, context) {
    __driftwood.context = context;
    return value;
  },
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

export function carryContextIntoCallbacks() {
  isCarried = true;
  const { then } = Promise.prototype;
  Promise.prototype.then = function (onFulfilled, onRejected) {
    return then.call(this, bindContext(onFulfilled), bindContext(onRejected));
  };

  // The engine calls a thenable from a job of its own, and lazy queries do all their work there.
  __driftwood.carry = (value) =>
    typeof value?.then === "function" && value.constructor !== Promise ? { then: bindContext(value.then.bind(value)) } : value;

  // `throw` runs a generator's `catch`, which changes the context, on its caller's stack.
  const generators = Object.getPrototypeOf(async function* () {}).prototype;
  const throwInto = generators.throw;
  generators.throw = function (...args) {
    return inContext(currentContext(), throwInto, this, args);
  };

  for (const name of ["ReadableStream", "TransformStream", "WritableStream"]) globalThis[name] = withBoundCallbacks(globalThis[name]);
}

/** A stream's callbacks run in the context in which the stream was made. */
function withBoundCallbacks(Stream) {
  const bindAll = (source) => {
    const names = STREAM_CALLBACKS.filter((name) => typeof source[name] === "function");
    return Object.create(source, Object.fromEntries(names.map((name) => [name, { value: bindContext(source[name].bind(source)) }])));
  };
  const Wrapped = new Proxy(Stream, {
    construct: (_, [source, ...rest], target) =>
      Reflect.construct(Stream, [source ? bindAll(source) : source, ...rest], target === Wrapped ? Stream : target),
  });
  return Object.defineProperty(Stream.prototype, "constructor", { value: Wrapped }).constructor;
}
