// A connection through `wasi:sockets`, the only interface in which the host says whether one could be made.
// Its functions answer as those of `ingress` in wit/world.wit do.

import { instanceNetwork } from "wasi:sockets/instance-network@0.2.0";
import { resolveAddresses } from "wasi:sockets/ip-name-lookup@0.2.0";
import { createTcpSocket } from "wasi:sockets/tcp-create-socket@0.2.0";

/** As a number of keep-alive probes, it has the host wait for the peer. Otherwise that says yes at once. */
const AWAITS_DIAL = 0x7fff_ffff;
const PIECE_BYTES = 64n << 10n;
const NO_RULE = "no rule in driftwood.toml allows it";
/** @type {Record<string, string>} */
const REASONS = { "name-unresolvable": NO_RULE, "access-denied": NO_RULE, "new-socket-limit": "too many connections are open" };

/** @type {unknown} */
let network;

/** @typedef {{ socket: any, input?: any, output?: any }} Tcp The host's resources. It has streams once it is connected. */

/** The bindings keep a resource's handle under its only symbol. @type {(resource: any) => number} */
const handleOf = (resource) => resource[Object.getOwnPropertySymbols(resource)[0]];

/** The bindings have a realm of their own, whose `Symbol.dispose` need not be ours. @type {(resource: any) => void} */
const drop = (resource) => resource?.[Object.getOwnPropertySymbols(Object.getPrototypeOf(resource))[0]]();

/** Throws if no rule allows it. @type {(host: string, port: number) => Tcp} */
export function startConnect(host, port) {
  if ((port & 0xffff) !== port) throw new Error("that is not a host and a port");
  network ??= instanceNetwork();
  let lookup, socket;
  try {
    // The host drops one final dot, but a rule may have it too.
    lookup = resolveAddresses(network, String(host).replace(/\.$/, ".."));
    const { tag, val: address } = lookup.resolveNextAddress();
    socket = createTcpSocket(tag);
    socket.setKeepAliveCount(AWAITS_DIAL);
    socket.startConnect(network, { tag, val: { address, port, flowInfo: 0, scopeId: 0 } });
    return { socket };
  } catch (/** @type {any} */ error) {
    drop(socket);
    throw new Error(REASONS[error.payload] ?? error.message);
  } finally {
    drop(lookup);
  }
}

/** Gives "connected", "would-block", or WASI's name for the failure. @type {(tcp: Tcp) => string} */
export function finishConnect(tcp) {
  try {
    [tcp.input, tcp.output] = tcp.socket.finishConnect();
    return "connected";
  } catch (/** @type {any} */ error) {
    return error.payload;
  }
}

/** Until it is connected, either event is that of the outcome. @type {(tag: "readable" | "writable", tcp: Tcp) => object} */
export const event = (tag, { socket, input, output }) => ({ tag, val: handleOf((tag === "readable" ? input : output) ?? socket) });

/** @type {(tcp: Tcp) => Uint8Array | undefined} */
export function read({ input }) {
  try {
    return input.read(PIECE_BYTES);
  } catch (/** @type {any} */ error) {
    if (error.payload?.tag === "closed") return undefined;
    drop(error.payload?.val);
    throw error;
  }
}

/** @type {(tcp: Tcp, bytes: Uint8Array) => boolean} */
export function write({ output }, bytes) {
  try {
    if (output.checkWrite() < bytes.length) return false;
    output.write(bytes);
    return true;
  } catch (/** @type {any} */ error) {
    drop(error.payload?.val);
    throw error;
  }
}

/** @type {(tcp: Tcp) => void} */
export const shutdown = ({ socket }) => socket.shutdown("send");

/** @type {(tcp: Tcp) => void} */
export const close = ({ socket, input, output }) => [input, output, socket].forEach(drop);
