// Starts and stops each system that is compared.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const HERE = import.meta.dirname;
const RESTATE = `${HERE}/node_modules/@restatedev/restate-server-linux-x64/bin/restate-server`;
const NODE_PROCESSES = 4;

/** Each of its systems returns a function that gives the URL of one more relay. */
export class Systems {
  /** @type {(() => unknown)[]} */
  #stops = [];

  /** @param {{ cores: string, folder: string, driftwood: string, manifest: string }} options */
  constructor(options) {
    this.options = options;
  }

  async native() {
    const relay = `${this.options.folder}/relay`;
    this.#run("go", "build", "-C", `${HERE}/relay`, "-buildvcs=false", "-o", relay);
    await this.#serve(9100, [relay]);
    return () => "http://127.0.0.1:9100/";
  }

  /** @param {string[]} flags */
  async embedded(...flags) {
    const { driftwood, folder, manifest } = this.options;
    const cli = (/** @type {string[]} */ ...words) => this.#run(driftwood, "--dir", `${folder}/cluster`, ...words);
    this.#stops.push(() => cli("down"));
    cli("up", "--detach", "--executors", "3", "--anchors", "1", ...flags);
    cli("deploy", manifest);
    return (/** @type {number} */ index) => {
      const { urls } = JSON.parse(cli("start", "relay", "--name", `relay-${index}`, "--json"));
      return urls["anchor-0"].replace("ws:", "http:").replace(/\/?$/, "/");
    };
  }

  replicated() {
    return this.embedded("--replicated");
  }

  async restate() {
    await this.#serve(9070, [RESTATE, "--base-dir", this.options.folder], {
      RESTATE_DEFAULT_NUM_PARTITIONS: "4",
      RESTATE_DISABLE_TELEMETRY: "true",
      RESTATE_LISTEN_MODE: "tcp",
      RESTATE_ADVERTISED_HOST: "127.0.0.1",
      RESTATE_LOG_FILTER: "error",
    });
    return this.#relays("restate");
  }

  async dbos() {
    const data = `${this.options.folder}/postgres`;
    this.#run("initdb", "--auth=trust", "--username=peers", data);
    await this.#serve(9432, ["postgres", "-D", data, "-p", "9432", "-k", "", "-c", "log_min_messages=panic"]);
    return this.#relays("dbos");
  }

  async stop() {
    for (const stop of this.#stops.toReversed()) await stop();
  }

  /** @param {string} peer */
  async #relays(peer) {
    for (let index = 0; index < NODE_PROCESSES; index++) {
      await this.#serve(9100 + index, ["node", "--no-deprecation", `${HERE}/relay.js`, peer, String(index)], { RESTATE_LOGGING: "ERROR" });
    }
    return (/** @type {number} */ index) => `http://127.0.0.1:${9100 + (index % NODE_PROCESSES)}/`;
  }

  /** @param {string[]} command */
  #run(...command) {
    return execFileSync("taskset", ["-c", this.options.cores, ...command], { encoding: "utf8", stdio: "pipe" });
  }

  /** Returns a little after it listens. @param {number} port @param {string[]} command @param {Record<string, string>} env */
  async #serve(port, command, env = {}) {
    const server = spawn("taskset", ["-c", this.options.cores, ...command], {
      stdio: ["ignore", "ignore", "inherit"],
      env: { ...process.env, ...env },
    });
    const exit = once(server, "exit");
    this.#stops.push(() => server.kill("SIGINT") && exit);
    while (!(await listens(port))) {
      if (server.exitCode !== null) throw new Error(`${command.join(" ")} has ended`);
      await sleep(100);
    }
    await sleep(1000);
  }
}

/** @param {number} port */
async function listens(port) {
  const socket = connect(port, "127.0.0.1");
  const [{ status }] = await Promise.allSettled([once(socket, "connect")]);
  socket.destroy();
  return status === "fulfilled";
}
