// The handler with which AWS's clients for Bedrock and Kinesis make their calls.

import { NodeHttp2Handler, NodeHttpHandler } from "@smithy/node-http-handler";
import { text } from "node:stream/consumers";

import { probe } from "./probes.js";

probe("AWS's handler for HTTP/2 makes a call", async () => {
  // The server has only HTTP/1.1.
  const Handler = globalThis.navigator?.userAgent === "Driftwood" ? NodeHttp2Handler : NodeHttpHandler;
  const { protocol, hostname, port } = new URL(process.env.SERVER);
  const handler = Handler.create(async () => ({ disableConcurrentStreams: true }));
  const { response } = await handler.handle({ protocol, hostname, port, method: "POST", path: "/", headers: {}, body: "good evening" });
  return [response.statusCode, await text(response.body)];
});
