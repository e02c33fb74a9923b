// Has AWS's clients speak HTTP/1.1. Those of Bedrock, Kinesis and others ask for HTTP/2, which a program does not have,
// though their servers take either. Only a call that streams events in both directions needs it.

const HANDLERS = /^@(smithy|aws-sdk)\/node-http-handler$/;
const NAMESPACE = "aws-http1";

/** @param {string} path */
const standIn = (path) => `
  import { NodeHttpHandler } from ${JSON.stringify(path)};
  export * from ${JSON.stringify(path)};
  export class NodeHttp2Handler extends NodeHttpHandler {
    static create(given) {
      return typeof given?.handle === "function" ? given : new NodeHttp2Handler(given);
    }
    async handle(request, options) {
      if (request.headers["content-type"] === "application/vnd.amazon.eventstream") {
        throw new Error("this call streams events in both directions, which takes HTTP/2, and that is not supported on Driftwood");
      }
      return super.handle(request, options);
    }
  }`;

/** A plugin for esbuild. */
export const awsOverHttp1 = {
  name: "AWS over HTTP/1.1",
  /** @param {any} bundler */
  setup(bundler) {
    bundler.onResolve({ filter: HANDLERS }, async (/** @type {any} */ { path, kind, resolveDir, pluginData }) => {
      if (pluginData === NAMESPACE) return undefined;
      const found = await bundler.resolve(path, { kind, resolveDir, pluginData: NAMESPACE });
      return found.errors.length > 0 || found.external ? undefined : { path: found.path, namespace: NAMESPACE };
    });
    bundler.onLoad({ filter: /^/, namespace: NAMESPACE }, (/** @type {{ path: string }} */ { path }) => ({ contents: standIn(path), resolveDir: "/" }));
  },
};
