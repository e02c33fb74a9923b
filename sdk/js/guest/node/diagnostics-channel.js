// `node:diagnostics_channel`, through which frameworks offer their calls to tracing libraries.

import { callBack } from "../report.js";

const PHASES = ["start", "end", "asyncStart", "asyncEnd", "error"];
const channels = new Map();

export class Channel {
  #subscribers = [];
  #stores = new Map();

  constructor(name) {
    this.name = name;
  }

  get hasSubscribers() {
    return this.#subscribers.length + this.#stores.size > 0;
  }

  subscribe(subscriber) {
    this.#subscribers = [...this.#subscribers, subscriber];
  }

  unsubscribe(subscriber) {
    const at = this.#subscribers.indexOf(subscriber);
    if (at >= 0) this.#subscribers = this.#subscribers.toSpliced(at, 1);
    return at >= 0;
  }

  publish(message) {
    for (const subscriber of this.#subscribers) callBack(subscriber, undefined, message, this.name);
  }

  bindStore(storage, transform = (message) => message) {
    this.#stores.set(storage, transform);
  }

  unbindStore(storage) {
    return this.#stores.delete(storage);
  }

  runStores(message, callback, receiver, ...args) {
    const innermost = () => {
      this.publish(message);
      return Reflect.apply(callback, receiver, args);
    };
    return [...this.#stores].reduce((inner, [storage, transform]) => () => storage.run(transform(message), inner), innermost)();
  }
}

class TracingChannel {
  constructor(source) {
    for (const phase of PHASES) this[phase] = typeof source === "string" ? channel(`tracing:${source}:${phase}`) : source[phase];
  }

  get hasSubscribers() {
    return PHASES.some((phase) => this[phase].hasSubscribers);
  }

  subscribe(subscribers) {
    for (const phase of PHASES) if (subscribers[phase]) this[phase].subscribe(subscribers[phase]);
  }

  unsubscribe(subscribers) {
    return PHASES.map((phase) => !subscribers[phase] || this[phase].unsubscribe(subscribers[phase])).every(Boolean);
  }

  traceSync(callback, message = {}, receiver, ...args) {
    return this.#trace(message, () => (message.result = Reflect.apply(callback, receiver, args)));
  }

  tracePromise(callback, message = {}, receiver, ...args) {
    const settle = async (promise) => {
      try {
        return (message.result = await promise);
      } catch (error) {
        throw this.#fail(message, error);
      } finally {
        this.asyncStart.publish(message);
        this.asyncEnd.publish(message);
      }
    };
    return this.#trace(message, () => settle(Reflect.apply(callback, receiver, args)));
  }

  #trace(message, callback) {
    return this.start.runStores(message, () => {
      try {
        return callback();
      } catch (error) {
        throw this.#fail(message, error);
      } finally {
        this.end.publish(message);
      }
    });
  }

  #fail(message, error) {
    this.error.publish(Object.assign(message, { error }));
    return error;
  }
}

export function channel(name) {
  if (!channels.has(name)) channels.set(name, new Channel(name));
  return channels.get(name);
}

export const hasSubscribers = (name) => channels.get(name)?.hasSubscribers ?? false;
export const subscribe = (name, subscriber) => channel(name).subscribe(subscriber);
export const unsubscribe = (name, subscriber) => channel(name).unsubscribe(subscriber);
export const tracingChannel = (source) => new TracingChannel(source);
