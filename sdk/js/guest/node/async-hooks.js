// `node:async_hooks`, without the hooks.

import { bindContext, currentContext, enterContext, inContext, isCarried } from "../context.js";

export class AsyncLocalStorage {
  #defaultValue;
  /** What this storage is known by in a context. `disable` forgets every value by replacing it. */
  #key = {};

  constructor({ defaultValue, name = "" } = {}) {
    if (!isCarried) throw new Error('the build did not see that this is used: add `import "node:async_hooks"`');
    this.#defaultValue = defaultValue;
    this.name = name;
  }

  static bind(callback) {
    return bindContext(callback);
  }

  static snapshot() {
    return bindContext((callback, ...args) => callback(...args));
  }

  getStore() {
    return currentContext().has(this.#key) ? currentContext().get(this.#key) : this.#defaultValue;
  }

  run(store, callback, ...args) {
    return inContext(this.#contextWith(store), callback, undefined, args);
  }

  exit(callback, ...args) {
    return this.run(undefined, callback, ...args);
  }

  enterWith(store) {
    enterContext(this.#contextWith(store));
  }

  disable() {
    this.#key = {};
  }

  #contextWith(store) {
    return new Map(currentContext()).set(this.#key, store);
  }
}

export class AsyncResource {
  #context = currentContext();

  static bind(callback, _type, receiver) {
    return new AsyncResource().bind(callback, receiver);
  }

  runInAsyncScope(callback, receiver, ...args) {
    return inContext(this.#context, callback, receiver, args);
  }

  bind(callback, receiver) {
    const context = this.#context;
    return function (...args) {
      return inContext(context, callback, receiver ?? this, args);
    };
  }

  emitDestroy() {
    return this;
  }
}
