// Answers each WebSocket message with a stream from Anthropic's SDK.

import Anthropic from "@anthropic-ai/sdk";
import { serve } from "driftwood";

// The anchor replaces the key.
const client = new Anthropic({ apiKey: "unused" });

serve({
  websocket(socket) {
    socket.onmessage = async ({ data }) => {
      await client.messages
        .stream({ model: process.env.MODEL!, max_tokens: 1024, messages: [{ role: "user", content: data }] })
        .on("text", (text) => socket.send(JSON.stringify({ kind: "text", text })))
        .done();
      socket.send(JSON.stringify({ kind: "done" }));
    };
  },
});
