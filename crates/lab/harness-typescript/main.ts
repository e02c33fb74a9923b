// The agent that driftwood-lab puts under load, as in ../harness. ../src/wire.rs defines the messages.

import { serve } from "driftwood";

import { Chain, crc32 } from "./chain.ts";
import { Broken, Heap } from "./heap.ts";

type User = { socket: WebSocket; sent: number; received: number };
type ToolCall = { name: string; arguments: string };
export type Ask = { turn: number; prompt_bytes: number; text: string; opens: boolean };

const HEARTBEAT_PERIOD_MS = 250;

const { HARNESS, HEAP_KB, CHURN_KB, MODEL_URL, TOOL_URL } = process.env;
const instance = crypto.randomUUID();
const heap = await Heap.build(Number(HEAP_KB) * 1024);
export const chain = new Chain();
/** What must not be missed, but happened while no user was connected. */
const unsent: object[] = [];
let user: User | undefined;
let progress = { turn: 0, busy: false, events: 0 };

function send(body: object): boolean {
  if (user?.socket.readyState !== WebSocket.OPEN) return false;
  user.socket.send(JSON.stringify({ n: user.sent++, stamp: chain.stamp(), body }));
  return true;
}

function sendOrKeep(news: object) {
  if (!send(news)) unsent.push(news);
}

function alarm(reason: unknown) {
  console.error(String(reason));
  sendOrKeep({ alarm: String(reason) });
}

async function handle(from: User, data: string) {
  chain.observe(data);
  const { n, body } = JSON.parse(data);
  if (n !== from.received) throw new Broken(`the user's message ${n} came in place of ${from.received}`);
  from.received++;
  if (body.join) {
    user = from;
    send({ hello: { instance, ...progress } });
    unsent.splice(0).forEach(send);
  } else if (user !== from) {
    // The user has moved to a newer connection, whose hello did not count this message.
  } else if (body.ask) {
    progress = { turn: body.ask.turn, busy: true, events: 0 };
    await takeTurn(body.ask);
  } else if (body.note) {
    send({ ack: body.note });
  } else if (body.audit) {
    await heap.audit();
    send({ audited: {} });
  }
}

/** Asks the model and calls its tool, whose result it returns. */
let converse = async ({ turn, prompt_bytes }: Ask): Promise<string | undefined> => {
  const call = await askModel(turn, prompt_bytes);
  return call && callTool(turn, call);
};

export function converseBy(other: typeof converse) {
  converse = other;
}

export async function callTool(turn: number, call: ToolCall): Promise<string> {
  const result = await (await post(`${TOOL_URL}/tools/${call.name}`, turn, call)).text();
  chain.observe(result);
  return result;
}

export function sendDelta(answer: string, text: string) {
  send({ delta: { answer, index: progress.events++, text } });
}

async function takeTurn(ask: Ask) {
  const stopHeartbeat = startHeartbeat();
  const outcome: { turn: number; result?: string; error?: string } = { turn: ask.turn };
  try {
    outcome.result = await converse(ask);
  } catch (error) {
    if (error instanceof Broken || error instanceof SyntaxError) alarm(error);
    else outcome.error = String(error);
  }
  stopHeartbeat();
  if (chain.hasRewound) alarm("monotonic time went back");
  progress.busy = false;
  send({ done: outcome });
}

/** Makes timers and entropy part of the history. An idle harness has none, and can sleep. */
function startHeartbeat(): () => void {
  let timer: number;
  const wind = () => {
    const start = performance.now();
    timer = setTimeout(() => {
      const slept = performance.now() - start;
      // The two readings are rounded.
      if (slept < HEARTBEAT_PERIOD_MS - 0.001) alarm(`a timer of ${HEARTBEAT_PERIOD_MS} ms fired after ${slept} ms`);
      chain.observe(slept + crypto.randomUUID());
      wind();
    }, HEARTBEAT_PERIOD_MS);
  };
  wind();
  return () => clearTimeout(timer);
}

async function askModel(turn: number, promptBytes: number): Promise<ToolCall | undefined> {
  const messages = heap.recall(promptBytes).map((content) => ({ role: "user", content }));
  const request = { model: "lab", stream: true, user: crypto.randomUUID(), messages };
  chain.observe(request.user);
  const call = await relay(await post(`${MODEL_URL}/v1/chat/completions`, turn, request));
  await heap.churn(Number(CHURN_KB) * 1024);
  return call;
}

/** Passes the model's server-sent events on to the user, one message for each. */
async function relay(answer: Response): Promise<ToolCall | undefined> {
  const [reader, decoder] = [answer.body!.getReader(), new TextDecoder()];
  let [rest, isFinished] = ["", false];
  let call: ToolCall | undefined;
  for (let piece; (piece = (await reader.read()).value); ) {
    chain.observe(piece);
    const lines = (rest + decoder.decode(piece, { stream: true })).split("\n");
    rest = lines.pop()!;
    for (const line of lines) {
      isFinished ||= line === "data: [DONE]";
      if (isFinished || !line.startsWith("data: ")) continue;
      const { id, choices } = JSON.parse(line.slice(6));
      const { content, tool_calls } = choices[0].delta;
      if (tool_calls) call = tool_calls[0].function;
      else if (content) sendDelta(id, content);
    }
  }
  if (!isFinished) throw new Broken("the model's answer was cut short, yet ended cleanly");
  return call;
}

async function post(url: string, turn: number, payload: object): Promise<Response> {
  const body = new TextEncoder().encode(JSON.stringify(payload));
  const origin = `${HARNESS} ${turn} ${crc32(body)} ${chain.stamp()}`;
  const headers = { "Content-Type": "application/json", "Lab-Origin": origin };
  const response = await fetch(url, { method: "POST", headers, body });
  if (!response.ok) throw new Error(`${url}: ${response.status}: ${await response.text()}`);
  return response;
}

chain.observe(instance);
serve({
  websocket(socket) {
    const from = { socket, sent: 0, received: 0 };
    let clean = true;
    socket.onmessage = ({ data }) => handle(from, data).catch(alarm);
    socket.onerror = () => (clean = false);
    socket.onclose = () => {
      if (user === from) user = undefined;
      if (from.received > 0) sendOrKeep({ lost: { clean } });
    };
  },
});
