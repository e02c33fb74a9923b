// Finds the clients of OpenAI's and Anthropic's SDKs, and of others from their generator, for guest/calls.js.

import { readFile } from "node:fs/promises";

const CLIENT_FILE = /node_modules\/.*\/(core|client)\.m?js$/;
const MAKE_REQUEST = /^\s*async makeRequest\(/m;

export const namedCalls = {
  name: "named calls",
  /** @param {{ onLoad(options: { filter: RegExp }, load: (file: { path: string }) => Promise<object | undefined>): void }} bundler */
  setup(bundler) {
    bundler.onLoad({ filter: CLIENT_FILE }, async ({ path }) => {
      const source = await readFile(path, "utf8");
      if (!/x-stainless-|getPlatformHeaders/i.test(source) || !MAKE_REQUEST.test(source)) return;
      // No line is added, so stacks still match the installed file.
      const contents = source.replace(MAKE_REQUEST, (found) => found.replace("async", "static { __driftwood.nameCalls(this.prototype); } async"));
      return { contents, loader: "js" };
    });
  },
};
