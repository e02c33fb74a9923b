// Gives the users' connections to the program's one server.

import { Connection } from "./connection.js";
import { becomeServer, hold, release } from "./lifetime.js";

let isTaken = false;

/**
 * Calls `handleConnection` for each, and closes it if that fails.
 * @param {(connection: Connection) => Promise<unknown>} handleConnection
 */
export function acceptUsers(handleConnection) {
  if (isTaken) throw Object.assign(new Error("listen EADDRINUSE: a program has one server, which gets all its users"), { code: "EADDRINUSE" });
  isTaken = true;
  becomeServer();
  // The statements after this one may still declare variables.
  Promise.resolve().then(__driftwood.noteStart);
  // A user who disconnects or sends invalid HTTP is not an error in the program.
  const stopAccepting = Connection.acceptEach((/** @type {Connection} */ connection) => handleConnection(connection).catch(() => connection.close()));
  const keepAlive = (/** @type {boolean} */ isWanted) => (isWanted ? hold : release)(handleConnection);
  keepAlive(true);
  return {
    keepAlive,
    stop() {
      stopAccepting();
      keepAlive(false);
      isTaken = false;
    },
  };
}
