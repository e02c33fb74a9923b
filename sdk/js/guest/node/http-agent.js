// The agents of `node:http`. The anchor keeps the pool of connections, so each request gets a new one.
// A subclass, such as an agent for a proxy, makes it in its own way by replacing a method.

import { EventEmitter } from "node:events";

import { callable } from "./callable.js";
import { net, tls } from "./net.js";

export const DEFAULT_PORTS = { "http:": 80, "https:": 443 };

/** @typedef {(error?: unknown, socket?: any) => void} Settle It waits on if it is given neither. */

/**
 * A request that is destroyed at once opens no connection.
 * @param {any} request
 * @param {(settle: Settle) => void} connect
 */
export function connectLater(request, connect) {
  /** @type {Settle} */
  const settle = (error, socket) => void ((error || socket) && request.onSocket(socket, error));
  process.nextTick(() => {
    if (request.destroyed) return request.onSocket();
    try {
      connect(settle);
    } catch (error) {
      settle(error);
    }
  });
}

/** @param {keyof typeof DEFAULT_PORTS} protocol */
export function agentFor(protocol) {
  class Agent extends EventEmitter {
    /** @param {any} [options] */
    constructor(options) {
      super();
      const { keepAlive = false, maxSockets = Infinity, maxFreeSockets = 256 } = options ?? {};
      this.options = { ...options };
      Object.assign(this, { protocol, defaultPort: DEFAULT_PORTS[protocol], keepAlive, maxSockets, maxFreeSockets });
      Object.assign(this, { requests: {}, sockets: {}, freeSockets: {}, totalSocketCount: 0 });
    }

    /** @type {(request: any, options: any) => void} */
    addRequest(request, options) {
      connectLater(request, (settle) => this.createSocket(request, { ...options, ...this.options }, settle));
    }

    /** @type {(request: any, options: any, settle: Settle) => void} */
    createSocket(_, options, settle) {
      const socket = this.createConnection(options, settle);
      if (socket) settle(null, socket);
    }

    /** @type {(options: any, settle?: Settle) => any} */
    createConnection({ host, port, protocol: wanted }) {
      return ([protocol, wanted].includes("https:") ? tls : net).connect({ host, port });
    }

    getName({ host = "localhost", port = "", localAddress = "" } = {}) {
      return `${host}:${port}:${localAddress}`;
    }

    destroy() {}
  }
  return callable(Agent);
}
