// A user's network, which can fail: a TCP proxy in front of each of a program's URLs.

import { once } from "node:events";
import { connect, createServer } from "node:net";

export class Network {
  #pairs = new Set();
  #isOffline = false;

  static async to(urls) {
    const network = new Network();
    network.urls = await Promise.all(urls.map((url) => network.#front(new URL(url))));
    return network;
  }

  async #front(url) {
    const { hostname, port } = url;
    const server = createServer((near) => {
      near.on("error", () => {}).unref();
      if (this.#isOffline) return near.destroy();
      const far = connect(port, hostname).on("error", () => near.destroy()).unref();
      const pair = [near, far];
      this.#pairs.add(pair);
      near.on("close", () => this.#pairs.delete(pair)).pipe(far).pipe(near);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return Object.assign(url, { port: server.address().port }).href;
  }

  // Resets every socket.
  cut() {
    for (const pair of this.#pairs) for (const socket of pair) socket.destroy();
  }

  // What is sent to the user waits, until it is released.
  hold() {
    for (const [near] of this.#pairs) near.cork();
  }

  release() {
    for (const [near] of this.#pairs) near.uncork();
  }

  // Sockets go silent for good, and neither end is told.
  goOffline() {
    this.#isOffline = true;
    for (const pair of this.#pairs) for (const socket of pair) socket.unpipe();
  }

  goOnline() {
    this.#isOffline = false;
  }
}
