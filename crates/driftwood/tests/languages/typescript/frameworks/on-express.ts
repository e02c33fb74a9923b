// Serves users with Express and `ws`, in place of Driftwood's own `serve`.

import express from "express";
import { WebSocketServer } from "ws";

export { answer } from "./on-vercel-ai.ts";

export function serve({ websocket }: { websocket(socket: WebSocket): void }) {
  const app = express().use(express.json());
  app.post("/echo/:name", (request, response) => response.status(201).json({ ...request.params, ...request.body }));
  new WebSocketServer({ server: app.listen(3000) }).on("connection", websocket);
}
