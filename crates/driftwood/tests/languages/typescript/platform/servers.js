// The libraries that people put on `node:http`.

import events from "node:events";
import http from "node:http";
import zlib, { crc32, createBrotliCompress } from "node:zlib";
import { buffer } from "node:stream/consumers";

import { createAdaptorServer } from "@hono/node-server";
import axios from "axios/unsafe/adapters/http.js";
import compression from "compression";
import cookieParser from "cookie-parser";
import cors from "cors";
import express from "express";
import Fastify from "fastify";
import helmet from "helmet";
import { Hono } from "hono";
import { streamSSE } from "hono/streaming";
import morgan from "morgan";
import multer from "multer";

import { connectTo } from "./http.js";
import { probe } from "./probes.js";

function call(server, path, headers = {}, body = undefined) {
  const options = { path, method: body ? "POST" : "GET", headers: { host: "h", ...headers }, createConnection: () => connectTo(server) };
  const read = async (res) => {
    const { date: _, ...fields } = res.headers;
    const bytes = await buffer(res);
    return [res.statusCode, fields, String(fields["content-encoding"] ? zlib.gunzipSync(bytes) : bytes).slice(0, 400)];
  };
  return new Promise((resolve, reject) => http.request(options, (res) => resolve(read(res))).on("error", reject).end(body));
}

const JSON_TYPE = { "content-type": "application/json" };
const FORM = '--b\r\nContent-Disposition: form-data; name="who"\r\n\r\nZoë\r\n--b\r\nContent-Disposition: form-data; name="file"; filename="a.txt"\r\n\r\ntext\r\n--b--\r\n';

probe("Express", async () => {
  const log = [];
  const app = express().use(morgan(":method :url :status :res[content-length] :remote-addr", { stream: { write: (line) => log.push(line) } }));
  app.use(helmet(), cors(), compression(), cookieParser("secret"), express.json({ limit: 100 }), express.urlencoded());
  app.post("/echo", (req, res) => res.cookie("seen", "1", { signed: true }).json([req.body, req.cookies, req.query, req.ip]));
  app.post("/file", multer().single("file"), (req, res) => res.json([req.body, req.file.originalname, String(req.file.buffer)]));
  app.get("/page", (_, res) => res.send("text ".repeat(1000)));
  app.get("/events", (_, res) => (res.type("text").write("a"), res.flush(), res.end("b")));
  app.get("/away", (_, res) => res.redirect("/ü"));
  app.use((error, _req, res, _next) => res.status(error.status).send(error.type));
  const server = http.createServer(app);
  const answers = [
    await call(server, "/echo?a=1", { ...JSON_TYPE, cookie: "c=d" }, '{"a":"é"}'),
    await call(server, "/echo", { ...JSON_TYPE, "content-encoding": "gzip" }, zlib.gzipSync("[1]")),
    await call(server, "/echo", { "content-type": "application/x-www-form-urlencoded" }, "a=%C3%A9&a=2"),
    await call(server, "/echo", JSON_TYPE, `"${"a".repeat(200_000)}"`),
    await call(server, "/file", { "content-type": "multipart/form-data; boundary=b" }, FORM),
    await call(server, "/page", { "accept-encoding": "gzip" }),
    await call(server, "/events", { "accept-encoding": "gzip" }),
    await call(server, "/page", { "if-none-match": "*" }),
    await call(server, "/away"),
    await call(server, "/nowhere"),
  ];
  // Which compression a browser gets may differ.
  const browser = await new Promise((resolve) => http.get({ path: "/page", headers: { "accept-encoding": "gzip, br" }, createConnection: () => connectTo(server) }, resolve));
  return [answers, log.slice(0, answers.length), browser.resume().statusCode];
});

probe("Fastify", async () => {
  const app = Fastify();
  app.post("/echo", { schema: { body: { type: "object", required: ["a"] } } }, async ({ body, ip }) => ({ body, ip }));
  app.get("/raw", (_, reply) => void reply.hijack().raw.writeHead(200).end(String(reply.raw.headersSent)));
  app.get("/stream", async () => new Response(new Blob(["web"]).stream()));
  await app.ready();
  const { statusCode, body } = await app.inject({ method: "POST", url: "/echo", payload: { a: 1 } });
  return [statusCode, body, await call(app.server, "/echo", JSON_TYPE, '{"a":1}'), await call(app.server, "/echo", JSON_TYPE, "{}"), await call(app.server, "/raw"), await call(app.server, "/stream")];
});

probe("Hono", async () => {
  const app = new Hono();
  let resolve;
  const cancelled = new Promise((done) => (resolve = done));
  app.post("/echo", async (c) => c.json(await c.req.json()));
  app.get("/events", (c) => streamSSE(c, async (stream) => (stream.onAbort(resolve), await stream.writeSSE({ data: "a" }), cancelled)));
  const server = createAdaptorServer({ fetch: app.fetch, overrideGlobalObjects: false });
  http.get({ path: "/events", createConnection: () => connectTo(server) }, (res) => res.once("data", () => res.destroy()));
  await cancelled;
  // It gives an answer a length only if the body comes within so many microtasks.
  const answers = [await call(server, "/echo", JSON_TYPE, '{"a":1}'), await call(server, "/nowhere")];
  return answers.map(([status, fields, body]) => [status, fields["content-type"], body]);
});

probe("axios", async () => {
  const ask = (query, more) => axios({ method: "post", url: `${process.env.SERVER}/?${query}`, data: "naïve", proxy: false, timeout: 60_000, headers: {}, ...more });
  const zipped = `content-encoding=gzip&hex=${zlib.gzipSync("zipped").toString("hex")}`;
  const answers = [await ask(""), await ask(zipped), await ask("status=307&location=/"), await ask("status=404"), await ask("", { maxContentLength: 2 }).catch(({ code }) => ({ status: code }))];
  return answers.map(({ status, statusText, data }) => [status, statusText, data]);
});

probe("fetch on ordinary sites", async () => {
  const get = (query) => fetch(`${process.env.SERVER}/?${new URLSearchParams(query)}`);
  const moved = await get({ status: 302, location: Buffer.from("/Zürich").toString("latin1") });
  const raw = await get({ "content-encoding": "deflate", hex: zlib.deflateRawSync("page").toString("hex") });
  const refused = await get({ status: 400, reason: "Out of credit" });
  return [new URL(moved.url).pathname, await raw.text(), refused.statusText, refused.headers.get("x-agent")];
});

probe("checks for features", () => {
  const { brotliCompressSync: alias } = zlib;
  let later;
  ({ brotliCompressSync: later } = zlib);
  const checks = [
    [!!later, () => later("a")],
    [typeof zlib["createBrotliDecompress"] !== "undefined", zlib.createBrotliDecompress],
    [true, () => class extends events.EventEmitterAsyncResource {}],
    ["createBrotliCompress" in zlib, zlib.createBrotliCompress],
    [typeof createBrotliCompress === "function", createBrotliCompress],
    [zlib?.crc32 !== undefined, () => crc32("a")],
    [Boolean(alias), () => alias("a")],
    [process.memoryUsage ? true : false, process.memoryUsage],
    [true, () => process.cpuUsage?.()],
    [true, () => performance.eventLoopUtilization()],
    [true, () => (process.resourceUsage || Object)()],
  ];
  return checks.map(([isThere, use]) => void (isThere && use()));
});
