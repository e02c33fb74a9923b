// The server of `node:net`. Whichever port it listens on, it gets the program's users.

import { EventEmitter } from "node:events";

import { acceptUsers } from "../accept.js";
import { latin1Of } from "../bytes.js";
import { noteSocket } from "../carry/pending.js";
import { answerByPlan, isHeadByPlan } from "../carry/request.js";
import { readHead } from "../http.js";
import { callBack } from "../report.js";
import { withTicks } from "../ticks.js";
import { callable } from "./callable.js";
import { coded } from "./errors.js";
import { isIP, Socket } from "./net.js";

/** What `address` says to a server that asks for any port. */
const SOME_PORT = 49152;

const STATE = Symbol("state");

/** @typedef {{ address: string, family: string, port: number }} Address */

/** @type {(address: string) => string} */
const familyOf = (address) => `IPv${isIP(address)}`;

export const Server = callable(
  class Server extends EventEmitter {
    /** @type {{ sockets: Set<Socket>, isReferenced: boolean, isClosing?: boolean, address?: Address, users?: ReturnType<typeof acceptUsers> }} */
    [STATE] = { sockets: new Set(), isReferenced: true };
    /** @type {number | undefined} */
    maxConnections = undefined;

    /** @param {any[]} args */
    constructor(...args) {
      super();
      if (typeof args.at(-1) === "function") this.on("connection", args.at(-1));
    }

    get listening() {
      return Boolean(this[STATE].users);
    }

    /** @param {any[]} args */
    listen(...args) {
      const state = this[STATE];
      if (state.users) throw coded(Error, "ERR_SERVER_ALREADY_LISTEN", "Listen method has been called more than once without closing.");
      if (typeof args.at(-1) === "function") this.once("listening", args.pop());
      const { port, host, signal } = typeof args[0] === "object" && args[0] ? args[0] : { port: args[0], host: args[1], signal: undefined };
      const address = typeof host !== "string" ? "::" : isIP(host) ? host : "127.0.0.1";
      try {
        state.users = acceptUsers((connection) => welcome(this, connection));
      } catch (error) {
        process.nextTick(() => this.emit("error", Object.assign(error, { syscall: "listen", address, port })));
        return this;
      }
      state.address = { address, family: familyOf(address), port: Number(port) || SOME_PORT };
      state.users.keepAlive(state.isReferenced);
      signal?.addEventListener("abort", () => this.close());
      process.nextTick(() => this.listening && this.emit("listening"));
      return this;
    }

    address() {
      return this.listening ? { ...this[STATE].address } : null;
    }

    /** @param {(error?: Error) => void} [callback] */
    close(callback) {
      const state = this[STATE];
      const error = this.listening ? undefined : coded(Error, "ERR_SERVER_NOT_RUNNING", "Server is not running.");
      if (typeof callback === "function") this.once("close", () => callback(error));
      state.users?.stop();
      Object.assign(state, { users: undefined, isClosing: true });
      closeIfEmpty(this);
      return this;
    }

    /** @param {(error: null, count: number) => void} callback */
    getConnections(callback) {
      process.nextTick(callback, null, this[STATE].sockets.size);
      return this;
    }

    ref() {
      this[STATE].isReferenced = true;
      this[STATE].users?.keepAlive(true);
      return this;
    }

    unref() {
      this[STATE].isReferenced = false;
      this[STATE].users?.keepAlive(false);
      return this;
    }
  },
);

/** @param {InstanceType<typeof Server>} server */
function closeIfEmpty(server) {
  const state = server[STATE];
  if (!state.isClosing || state.sockets.size > 0) return;
  state.isClosing = false;
  process.nextTick(() => server.emit("close"));
}

/**
 * The socket has the address that the anchor vouches for. With the anchor's own, a limit for each
 * address would be one for all users, and a page for `localhost` alone would be open to them.
 * @param {InstanceType<typeof Server>} server
 * @param {import("../connection.js").Connection} connection
 */
async function welcome(server, connection) {
  const { sockets, address: local } = server[STATE];
  const head = await connection.peekUntil((/** @type {Uint8Array} */ bytes) => latin1Of(bytes).match(/^.*?\r\n\r\n/s)?.[0]);
  if (isHeadByPlan(head)) return answerByPlan(connection, await readHead(connection));
  if (sockets.size >= server.maxConnections) return connection.close();
  const remoteAddress = head.match(/\r\nx-forwarded-for: *([^\r]+)/i)?.[1] ?? "0.0.0.0";
  const remote = { remoteAddress, remoteFamily: familyOf(remoteAddress), remotePort: 0 };
  const socket = Socket.ofUser(connection, { server, ...remote, localAddress: local.address, localFamily: local.family, localPort: local.port });
  sockets.add(socket);
  socket.once("close", () => (sockets.delete(socket), closeIfEmpty(server)));
  if (/\r\nupgrade:/i.test(head)) socket.once("close", noteSocket());
  withTicks(() => callBack(server.emit, server, "connection", socket));
  // Reading is what notices that the user has left.
  socket.read(0);
}

/** @type {(...args: any[]) => InstanceType<typeof Server>} */
export const createServer = (...args) => new Server(...args);
