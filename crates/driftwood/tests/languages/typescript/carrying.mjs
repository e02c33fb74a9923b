// The SDK's hand-over by `[upgrade]`, with the build's own bundling and rewriting, but run by Node.js.
//
// Usage: node carrying.mjs SDK. Each code is a process of its own, which is asked as the host would ask.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";

const sdk = process.argv[2];
const { bundleProject } = await import(`${sdk}/build/project.js`);
const { ownStretches } = await import(`${sdk}/build/labels.js`);
const { applyEdits, findEdits } = await import(`${sdk}/build/rewrite.js`);

/** What the SDK of 0.5.0 gave for the codes and plans below, by name. */
const STATES = JSON.parse(readFileSync(new URL("states-of-0.5.0.json", import.meta.url)));

const RUNNER = `
import { readFileSync, writeSync } from "node:fs";
import { createRequire } from "node:module";
globalThis.__driftwood = { carry: (it) => it, require: createRequire(import.meta.url) };
const { give } = await import("${sdk}/guest/carry/giving.js");
const { take } = await import("${sdk}/guest/carry/taking.js");
const { noteSocket, noteTimer } = await import("${sdk}/guest/carry/pending.js");
globalThis.noteSocket = noteSocket;
globalThis.assert = (await import("node:assert/strict")).default;
const [side, plan] = process.argv.slice(2);
// The SDK's timers say whether they are pending.
Object.defineProperty(Object.getPrototypeOf(setTimeout(() => {})), "isPending", { get() { return !this._destroyed } });
const setNodesTimeout = setTimeout;
globalThis.setTimeout = (callback, ...rest) => {
  const timer = setNodesTimeout(() => run(), ...rest), run = noteTimer(timer, callback);
  return timer;
};
await import("./bundle.mjs");
__driftwood.noteStart();
__driftwood.isStarting = false;
if (side === "old") await globalThis.lives();
const [status, body] = side === "old" ? give(JSON.parse(plan)) : take(JSON.parse(plan), new Uint8Array(readFileSync(0)));
if (side === "new" && status === 200) await globalThis.check();
writeSync(1, Buffer.concat([Buffer.from(String(status)), Buffer.from(body)]));
process.exit();
`;

async function run(side, code, plan, { lives = "", check = "" }, input) {
  const folder = mkdtempSync(join(tmpdir(), "carrying-"));
  const files = typeof code === "string" ? { "main.ts": code } : { ...code };
  files["main.ts"] += `\nglobalThis.lives = () => { ${lives} }; globalThis.check = () => { ${check} };`;
  for (const [name, text] of Object.entries({ ...files, "runner.mjs": RUNNER })) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), text);
  }
  const { shared, script, files: names, main } = await bundleProject(join(folder, "main.ts"));
  const rewritten = ({ text, lines }) => applyEdits(text, findEdits(text, { usesContext: false, own: ownStretches(lines, names, text, main) }));
  writeFileSync(join(folder, "bundle.mjs"), shared.flatMap((run, place) => [run, script[place] ?? []]).flat().map(rewritten).join("\n"));
  const { status, stdout, stderr } = spawnSync("node", ["runner.mjs", side, JSON.stringify(plan)], { cwd: folder, input });
  rmSync(folder, { recursive: true });
  assert.equal(status, 0, String(stderr));
  return [Number(stdout.subarray(0, 3)), stdout.subarray(3)];
}

/** `lives` is what the old code does once it has users. Returns why it is not carried. */
async function upgrade(old, { next = old, keep = [], drop = [], restart = [], lives, check, state, ...flags } = {}) {
  const plan = { keep: keep.map((it) => ({ new: it.split("=")[0], old: it.split("=").at(-1) })), drop, restart, ...flags };
  let [status, body] = state ? [200, Buffer.from(STATES[state])] : await run("old", old, plan, { lives });
  if (flags.is_dry_run) return JSON.parse(String(body).split("\n")[0]);
  if (status === 200) [status, body] = await run("new", next, plan, { check }, body);
  return status === 200 ? "it was carried" : `${status} ${body}`;
}

const carried = async (...args) => assert.equal(await upgrade(...args), "it was carried");

async function stopped(status, words, ...args) {
  const why = await upgrade(...args);
  assert.ok(why.startsWith(status) && words.every((it) => why.includes(it)), why);
  return why;
}

const TESTS = {
  async "what the new code has captured is the carried state"() {
    const code = `
      const notes: any[] = [], state = { messages: [] as any[], n: 0 }, index = new Map([["all", new Set()]]);
      const remember = notes.push.bind(notes), first = ((it) => () => it.length)(state.messages), all = index.get("all");
      let count = 0, odd: unknown;`;
    const odd = `[undefined, NaN, -0, 1n, new Date(5), /a/g, new URL("a:b"), Buffer.from("\\n"), new Float32Array([1]), "\\ud800", [1, , 3], JSON.parse('{"__proto__":1}')]`;
    await carried(code, {
      keep: ["notes", "state", "index", "count", "odd"],
      drop: ["first", "all"],
      lives: `notes.push({ of: state.messages }); state.messages.push("a", notes[0]); state.n = 2; all.add(notes); count++; odd = ${odd}`,
      check: `remember(1); assert(notes.length === 2 && first() === 2 && count === 1 && state.n === 2 && all.has(notes));
        assert(notes[0].of === state.messages && state.messages[1] === notes[0]); assert.deepEqual(odd, ${odd})`,
    });
    await stopped(409, ["`a`", "`b`"], "const a = [], b = [];", { next: "const a = [], b = a;", keep: ["a", "b"] });
    await stopped(409, ["`a`", "Array", "Object"], "const a = [];", { next: "const a = {};", keep: ["a"] });
    await stopped(409, ["`id`", "`let`"], "const id = Math.random();", { keep: ["id"] });
  },

  async "a forgotten or renamed variable refuses by name"() {
    const [old, next] = ["const conversation = [];", "const history = [];"];
    await stopped(409, ["`conversation`", "neither"], old, { lives: "conversation.push(1)" });
    await stopped(409, ["`conversation`", "`history`"], old, { next, lives: "conversation.push(1)", keep: ["history"] });
    await stopped(409, ["`conversation`", "no such"], old, { next, keep: ["conversation"] });
    const rename = { keep: ["history=conversation"], check: "assert.deepEqual(history, [1])" };
    await carried(old, { next, lives: "conversation.push(1)", ...rename });
    // The rename stays in the manifest for the next release, and for a rollback from that.
    await carried(next, { lives: "history.push(1)", ...rename });
    const back = { keep: ["conversation=history"], lives: "history.push(1)", is_reversed: true };
    await carried(next, { next: old, check: "assert.deepEqual(conversation, [1])", ...back });
    await carried(next, { check: rename.check, ...back });
  },

  async "only what cannot have changed is a constant"() {
    const files = {
      "main.ts": `#!/usr/bin/env node
        import { cache, bump } from "./lib/state.ts"; import "./old.cjs"; import old from "./old.cjs"; import "package";
        declare const absent: number[];
        const model = "m", WORDS = /a/, TOOLS = [{ type: "function", n: -1 }], LOG = [], fixed = Object.freeze({ a: 1 });
        const { a, b: [c = []] } = { a: 1, b: [] };
        enum Role { User }
        class Store { static items = []; static limits = [1]; }
        function make() { const seen = []; return () => seen; }
        const recall = make(), helper = () => 1;
        if (model) { var turns = 0; }`,
      "lib/state.ts": "export const cache = new Map(), limit = 5; export let last = 0; export const bump = () => last++;",
      "old.cjs": "const path = require('node:path'); const notes = []; exports.notes = notes;",
      "node_modules/package/index.js": "const notes = []; globalThis.leak = notes;",
    };
    const lives = "LOG.push(1); Store.items.push(1); cache.set(1, 2); bump(); c.push(1); recall().push(1); turns++; old.notes.push(1)";
    const found = await upgrade(files, { lives, is_dry_run: true });
    const variables = ["LOG", "Store.items", "c", "lib.state.cache", "lib.state.last", "make.seen", "old.notes", "recall", "turns"];
    assert.deepEqual(Object.keys(found.refused).sort(), variables);
    assert.deepEqual(found.constants.sort(), ["Store.limits", "TOOLS", "WORDS", "a", "fixed", "lib.state.limit", "model"]);
    const check = "assert.deepEqual([LOG, Store.items, cache.get(1), bump()], [[1], [1], 2, 1])";
    await carried(files, { lives, check, keep: variables.filter((it) => it !== "recall"), drop: ["recall"] });
  },

  async "state in a class or a function is a variable too"() {
    const code = `
      class Store { items = [] }
      class Memory { static instance?: Memory; static store = new Store(); static NAME = "a"; static get = () => (Memory.instance ??= new Memory()); }
      class Secretive { static #all = []; }
      function handler() {} handler.seen = [];
      const tool = () => {}; tool.calls = 0;`;
    const [lives, keep] = ["Memory.get(); Memory.store.items.push(1); handler.seen.push(2); tool.calls++", ["Memory.instance", "Memory.store", "handler.seen", "tool.calls"]];
    assert.deepEqual(Object.keys((await upgrade(code, { lives, is_dry_run: true })).refused).sort(), [...keep, "Secretive"].sort());
    const check = "assert.deepEqual([Memory.instance instanceof Memory, Memory.store.items, handler.seen, tool.calls], [true, [1], [2], 1])";
    await carried(code, { lives, keep, drop: ["Secretive"], check });
    await stopped(409, ["`Secretive`", "private"], code, { lives, keep: [...keep, "Secretive"] });
  },

  async "the locals that closures keep from the start are variables too"() {
    const files = {
      "main.ts": `import { createAgent } from "./agent.ts";
        const agent = createAgent(), factory = (log: string[] = []) => { return { log: () => log } }, logger = factory();
        async function main(): Promise<void> { const port = 80; const conversation: string[] = []
          let turns = 0
          const [unseen, once] = [[], []]; [1].forEach((it) => once.push(it));
          globalThis.say = (unseen: string) => [conversation.push(unseen), ++turns, port];
        }
        await main();
        if (agent) { const notes = new Set(); globalThis.note = (it) => notes.add(it).size }
        function later() { const transient = []; return () => transient }`,
      "agent.ts": "export function createAgent() {\r\n/* é😀 */ const messages = []; return { ask: (it) => messages.push(it) } }",
    };
    const lives = "say('a'); agent.ask('b'); note(1); logger.log().push('c'); later()";
    const [keep, drop] = [["agent.createAgent.messages", "factory.log", "main.conversation", "main.turns", "notes"], ["agent", "logger"]];
    const found = await upgrade(files, { lives, is_dry_run: true });
    assert.deepEqual(Object.keys(found.refused).sort(), [...keep, ...drop].sort());
    await stopped(409, ["`agent.createAgent.messages`"], files, { lives, keep: keep.slice(1), drop });
    await stopped(409, ["`agent`"], files, { lives, keep, drop: ["logger"] });
    await carried(files, { lives, keep, drop, check: "assert.deepEqual([say('d'), agent.ask('e'), note(2), logger.log()], [[2, 2, 80], 2, 2, ['c']])" });
    await carried(files, { lives, next: "const log = [];", keep: ["log=main.conversation"], drop: [...drop, ...keep], check: "assert.deepEqual(log, ['a'])" });

    const twice = "const counter = () => { let count = 0; return { add: () => ++count } }; const a = counter(), b = counter();";
    await stopped(409, ["`counter.count`", "twice"], twice, { keep: ["counter.count"], drop: ["a", "b"] });
    await stopped(409, ["`counter.count`", "twice"], twice.replace("b = counter()", "b = 1"), { next: twice, keep: ["counter.count"], drop: ["a"] });
    await carried(twice, { drop: ["a", "b", "counter.count"] });
  },

  async "state in a global or a default export is a variable too"() {
    const files = {
      "main.ts": `import store from "./store.ts"; (globalThis as any).cache ??= new Map(); function use() { globalThis.last = "a" }`,
      "store.ts": "globalThis.cache ??= new Map(); export default { messages: [] as string[] }",
    };
    const [lives, keep] = ["store.messages.push('a'); cache.set(1, 2); use()", ["globalThis.cache", "globalThis.last", "store.default"]];
    assert.deepEqual(Object.keys((await upgrade(files, { lives, is_dry_run: true })).refused).sort(), keep);
    await carried(files, { lives, keep, check: "assert.deepEqual([store.messages, cache.get(1), last], [['a'], 2, 'a'])" });
  },

  async "a dry run sees the state in an object that cannot be carried whole"() {
    const files = {
      "main.ts": `import { History } from "package";
        class Secretive { #messages = []; add() { this.#messages.push(1) } }
        class Sessions extends Map {}
        class Agent { client = new AbortController(); messages = []; summary = ""; model = "m" }
        const secretive = new Secretive(), sessions = new Sessions(), agent = new Agent(), history = new History();`,
      "node_modules/package/index.js": "class Message {} export class History { messages = []; add() { this.messages.push(new Message()) } }",
    };
    const lives = "agent.messages.push(1); agent.summary = 'so far'; history.add(); sessions.set(1, 2)";
    const { proposal } = await upgrade(files, { lives, is_dry_run: true });
    assert.deepEqual([proposal.keep, proposal.drop], [["agent.messages", "agent.summary"], []]);
    assert.deepEqual(Object.keys(proposal.undecided), ["secretive", "sessions", "history"]);
    const drop = ["secretive", "sessions", "history"];
    await stopped(409, ["`agent.summary`"], files, { lives, keep: ["agent.messages"], drop });
    await carried(files, { lives, keep: ["agent.messages", "agent.summary"], drop, check: "assert.equal(agent.summary, 'so far')" });
    await stopped(409, ["`history.messages`", "`Message`"], files, { lives, keep: ["history.messages"], drop: [...drop, "agent"] });
  },

  async "an object that cannot be carried refuses by name"() {
    for (const value of ["new AbortController()", "[Promise.resolve()]", "[() => 1]", "{ get a() { return 1 } }", "new Secret()"]) {
      await stopped(409, ["`thing`"], `class Secret { #key = 1 } const thing = ${value};`, { keep: ["thing"] });
    }
  },

  async "a framework's state is reached by dotted paths, of which none is forgotten"() {
    const code = {
      "main.ts": `import { Saver } from "package"; const saver = new Saver();`,
      "node_modules/package/index.js": "export class Saver { storage = Object.create(null); blobs = {}; kinds = ['own'] }",
    };
    const lives = "saver.storage.a = saver.blobs.a = new Uint8Array([2])";
    await stopped(409, ["`saver`", "`saver.storage`", "`saver.blobs`"], code, { lives, keep: ["saver"] });
    await stopped(409, ["`saver.blobs`"], code, { lives, keep: ["saver.storage"] });
    await stopped(409, ["`saver.stor`"], code, { lives, keep: ["saver.stor"] });
    await carried(code, { lives, keep: ["saver.storage", "saver.blobs"], check: "assert(saver.blobs.a[0] === 2 && saver.blobs.a === saver.storage.a)" });
  },

  async "the project's objects keep their fields, or refuse"() {
    const code = `
      class Message { constructor(public text: string) {} /* more */ }
      class Memory { messages: any[] = []; }
      const memory = new Memory(), add = memory.messages.push.bind(memory.messages);`;
    const options = { lives: "add(new Message('hi'))", keep: ["memory"] };
    const next = code.replace("/* more */", "tags = [];").replace("= []; }\n      const", "= []; cost = Math.abs(7) }\n      const");
    await carried(code, { next, check: "add(1); assert.deepEqual([memory.messages, memory.cost], [[new Message('hi'), 1], 7])", ...options });
    await stopped(409, ["`memory`", "`memory.messages`"], code, { next: code.replaceAll("messages", "log"), ...options });
    await stopped(409, ["`memory`", "`at`"], code, { next: code.replace("/* more */", "at = Date.now();"), ...options });
    await stopped(409, ["`memory`", "`Message`"], code, { next: code.replace("Message", "Note"), ...options });
  },

  async "a pending function makes it wait, unless it may be restarted"() {
    const files = {
      "main.ts": `import { Gate } from "./gate.ts"; import "package";
        const never = () => new Promise(() => {}), on = (event, listener) => listener();
        async function talk() { await new Gate().approve(); }
        const quick = async () => 1, nap = async () => await new Promise((end) => setTimeout(end, 1e6));
        function remind() {}
        function websocket() { on("message", async () => { await never() }) }`,
      "gate.ts": "export class Gate { async approve() { await new Promise(() => {}) } }",
      "node_modules/package/index.js": "async function talk() { await new Promise(() => {}) } talk(); setTimeout(talk, 1e6);",
    };
    const why = await stopped(503, ["`gate.Gate.approve`"], files, { lives: "talk()", restart: ["talk"] });
    assert.ok(!why.includes("`talk`"), why);
    await carried(files, { lives: "talk(); nap(); return quick()", restart: ["talk", "approve", "nap"] });
    await carried(files, { lives: "talk()", is_paused: true });
    await stopped(503, ["`websocket.message`"], files, { lives: "noteSocket(); websocket()", restart: ["websocket"] });
    await stopped(503, ["`websocket`"], files, { lives: "noteSocket('greet')" });
    await carried(files, { lives: "noteSocket('greet'); noteSocket()()", restart: ["greet"] });
    await stopped(503, ["`remind`"], files, { lives: "setTimeout(remind, 1e6)" });
    const imported = "import { setInterval } from 'node:timers'; function tick() {} setInterval(tick, 1e6); globalThis.setTimeout(() => {}, 1e6);";
    await stopped(503, ["`tick`", "`setTimeout`"], imported);
    await carried(files, { lives: "clearTimeout(setTimeout(remind, 1e6))" });
  },

  async "a callback of a promise, or a timer that does more than settle one, makes it wait"() {
    const code = `const sleep = (ms) => new Promise((end) => setTimeout(end, ms)), maybe = undefined;
      function remind() {} function later() { sleep(1e6)\n.then(() => remind()) } function busy() { new Promise((end) => setTimeout(() => { remind(); end() }, 1e6)) }`;
    await stopped(503, ["`remind`"], code, { lives: "sleep(1e6).then(remind)" });
    await stopped(503, ["`later.then`"], code, { lives: "later()" });
    await stopped(503, ["setTimeout`"], code, { lives: "busy()" });
    await carried(code, { lives: "later()", restart: ["later.then"] });
    await carried(code, { lives: "maybe?.call().then(remind); sleep(1e6).catch(remind); Promise.reject().then(remind).catch(remind); return sleep(1).then(remind)" });
  },

  async "what has changed beside a kept part is named, whatever it began with"() {
    const code = `class Agent { stop = new AbortController(); messages = ["system"]; notes = []; credits = 100; settings = { model: "old" }; say = () => 1 }
      const agent = new Agent(), tools = [{ name: "old", run() {} }], stop = new AbortController();`;
    const [lives, keep] = ["agent.messages.push(1); agent.notes.push(2); agent.credits = 0", ["agent.messages", "agent.notes", "agent.credits"]];
    await stopped(409, ["`agent.messages`", "`agent.credits`"], code, { lives, keep: ["agent.notes"], drop: ["stop"] });
    assert.deepEqual((await upgrade(code, { lives, is_dry_run: true })).proposal, { keep, drop: ["stop"], undecided: {} });
    const check = "assert.deepEqual([agent.messages, agent.credits, agent.settings.model, tools[0].name], [['system', 1], 0, 'new', 'new'])";
    await carried(code, { next: code.replaceAll("old", "new"), lives, keep, drop: ["stop"], check });
  },

  async "a dry run sees a conversation in a local"() {
    const code = "async function talk() { const history = [], say = () => 1; for (;;) { const question = await new Promise(() => {}); history.push(question) } }";
    assert.deepEqual((await upgrade(code, { lives: "talk()", is_dry_run: true })).holding, { talk: ["history"] });
    const files = { "main.ts": `import { Socket } from "package"; const sockets = new Set();`, "node_modules/package/index.js": "export class Socket { send() {} close() {} addEventListener() {} }" };
    const connect = "const socket: any = new Socket(); sockets.add(socket); noteSocket('websocket', socket);";
    const bare = await upgrade(files, { lives: connect, is_dry_run: true });
    assert.deepEqual([bare.proposal.drop, bare.holding], [["sockets"], {}]);
    const used = await upgrade(files, { lives: `${connect} socket.history = ['said']`, is_dry_run: true });
    assert.deepEqual([used.proposal.drop, used.holding], [[], { websocket: ["socket.history"] }]);
  },

  async "members, fields and keys are matched by name and type"() {
    const code = `enum Status { Open, Rejected }
      class Session { /* more */ constructor(readonly user: string) { /* first */ } }
      const state: any = { all: [], gone: 1, turns: 5 }; let total = 3;`;
    const options = { lives: "state.all.push(Status.Rejected, new Session('a')); delete state.gone; state.turns++; total++", keep: ["state", "total"] };
    const grown = code.replace("turns: 5", "turns: 5, spent: 0").replace("/* more */", "spent: number;").replace("/* first */", "this.spent = 0").replace("Rejected", "Rejected, New");
    await carried(code, { next: grown, check: "assert.deepEqual(state, { all: [1, new Session('a')], turns: 6, spent: 0 })", ...options });
    await stopped(409, ["`state`", "`Status.Rejected`"], code, { next: code.replace("Open,", "Open, New,"), ...options });
    await stopped(409, ["`state.turns`"], code, { next: code.replace("turns", "rounds"), ...options });
    await stopped(409, ["`state`", "`user`", "`number`"], code, { next: code.replace("user: string", "user: number"), ...options });
    await stopped(409, ["`total`", "bigint"], code, { next: code.replace("= 3", "= 3n"), ...options });
  },

  async "keys that are made at the start are data"() {
    const [code, keep] = ["let current = String(Math.random()); const threads = new Map([[current, []]]), byId = { [current]: [] };", ["current", "threads", "byId"]];
    await carried(code, { keep, lives: "threads.set(1, [])", check: "assert.deepEqual([[...threads.keys()], Object.keys(byId)], [[current, 1], [current]])" });
    await carried(code, { keep, lives: "threads.get(current).push(1)", check: "assert.deepEqual([...threads], [[current, [1]]])" });
  },

  async "a removed key does not come back from a file"() {
    const code = "const todo = JSON.parse('{}');";
    const options = { next: code.replace("{}", '{"pay": 5}'), keep: ["todo"] };
    await carried(code, { ...options, check: "assert.deepEqual(todo, {})" });
    await stopped(409, ["`todo.pay`", "cannot tell"], code, { ...options, check: "todo.pay = 5" });
  },

  async "a key that only some other literal has is no declaration"() {
    const code = "const todo = JSON.parse('{}'); const bill = () => ({ pay: 1 });";
    const loaded = code.replace("{}", '{"pay": 5}');
    await stopped(409, ["`todo.pay`", "cannot tell"], code, { next: loaded, keep: ["todo"] });
    await carried(loaded, { next: code, keep: ["todo"], check: "assert.deepEqual(todo, { pay: 5 })" });
    const files = (keys) => ({
      "main.ts": `import { fresh as make } from "./state.ts"; import * as all from "./state.ts"; const a = make(), b = { ...all.FIRST }, c = {}; Object.assign(c, { ${keys} });`,
      "state.ts": `export const FIRST = { ${keys} }; export const fresh = () => structuredClone(FIRST);`,
    });
    await carried(files("old: 1"), { next: files("pay: 2"), keep: ["a", "b", "c"], check: "assert.deepEqual([a, b, c], Array(3).fill({ pay: 2 }))" });
  },

  async "what is stored on a library's function is state"() {
    const library = `class Message { #body; read() { return this.#body } }
      export const express = () => {
        const app = Object.assign(() => {}, { _events: {}, cache: {}, settings: { view() {} }, request: new Message(), listen() {} });
        Object.defineProperty(app, "router", { enumerable: true, get: () => process.exit(1) });
        return Object.assign(app, { locals: Object.assign(Object.create(null), { settings: app.settings }) });
      };`;
    const files = (more) => ({ "main.ts": `import { express } from "package"; const app = express(); ${more}`, "node_modules/package/index.js": library });
    const [code, lives] = [files("app.locals.history = []; app.locals.title = 'chat';"), "app.locals.history.push(1); app._events.a = 1"];
    await carried(code);
    await stopped(409, ["`app.locals`", "neither"], code, { lives });
    assert.deepEqual((await upgrade(code, { lives, is_dry_run: true })).proposal, { keep: ["app.locals.history"], drop: [], undecided: {} });
    await carried(code, { lives, keep: ["app.locals.history"], check: "assert.deepEqual(app.locals.history, [1])" });
    await carried(code, { lives, drop: ["app"] });
    await stopped(409, ["`app.locals.title`"], code, { lives: "app.locals.title = ''", keep: ["app.locals.history"] });
    await stopped(409, ["`app.settings`"], code, { lives: "app.settings['mode'] = 1" });
    await stopped(409, ["`app.visits`"], code, { lives: "Object.assign(app, JSON.parse('{\"visits\": 1}'))" });
    await carried(files("const mounted = express(); Object.setPrototypeOf(mounted.settings, app.settings);"));
    const aliased = files("const history = []; app.locals.history = app.history = history;");
    await carried(aliased, { lives: "history.push(1)", keep: ["history"], check: "assert.deepEqual(app.locals.history, [1])" });
    const late = { ...code, "main.ts": `__driftwood.noteStart(); ${code["main.ts"]}` };
    await stopped(409, ["`app`", "neither"], late, { lives });
    await carried(late, { lives, keep: ["app.locals.history"], drop: ["app"], check: "assert.deepEqual(app.locals.history, [1])" });
  },

  async "what only a parameter or `this` holds is carried or named"() {
    const start = `start() { serve(() => this.store.said) } }`;
    const store = "class Store { said: number[] = []; }";
    for (const [name, text] of [
      ["Agent.this", `class Agent { store = new Store(); ${start} new Agent().start();`],
      ["Agent.this", `class Agent { constructor(private store: Store) {} ${start} (() => { const it = new Agent(new Store()); it.start() })();`],
      ["Agent.this", `class Base {} class Agent extends Base { store; constructor() { super(); this.store = new Store() } ${start} new Agent().start();`],
      ["Agent.this", "const Agent = class { said = []; get() { return this.said } }; serve(Agent.prototype.get.bind(new Agent()));"],
      ["routes.store", "function routes(store: Store) { return () => store.said } serve(routes(new Store()));"],
      ["Agent.this", `class Base { store = new Store(); ${start} class Agent extends Base {} new Agent().start();`],
      ["Agent.this", `class Agent { store; "constructor"() { this.store = new Store() } ${start} new Agent().start();`],
      ["routes.said", "const said = 1; function routes(said) { return () => said } serve(routes([]), said);"],
      ["main.said", "const said = 1; function main() { const said = []; serve(() => said) } main(said);"],
      ["routes.said", "const routes = ({ said }: any): Function => () => said; serve(routes({ said: [] }));"],
      ["routes.said", "const routes = (said) => ({ get: () => said }).get; serve(routes([]));"],
    ]) {
      const [code, lives] = [`import { serve, ask } from "package"; ${store} ${text}`, "ask().push(1)"];
      const files = { "main.ts": code, "node_modules/package/index.js": "export let ask; export const serve = (it) => { ask = it };" };
      await stopped(409, [`\`${name}\` is in neither`], files, { lives });
      assert.deepEqual((await upgrade(files, { lives, is_dry_run: true })).proposal.keep, [name], text);
      await carried(files, { lives, keep: [name], check: "assert.deepEqual(ask(), [1])" });
      await carried(files);
    }
  },

  async "a parameter or an instance for which a variable answers needs no other name"() {
    const code = `class Store { said = [] } const state = { main: new Store(), all: [new Store(), new Store()] };
      function counter(said, turns) { globalThis.say = () => said.push(++turns) }
      counter(state.main.said, 0);`;
    const lives = "say(); state.all[0].said.push(5)";
    assert.equal(await stopped(409, [], code, { lives, keep: ["state"] }), "409 `counter.turns` is in neither `keep` nor `drop`");
    await carried(code, { lives, keep: ["state", "counter.turns"], check: "say(); assert.deepEqual(state.main.said, [1, 2])" });
    await carried(code, { lives: "state.all[0].said.push(5); state.all.shift()", keep: ["state"] });
    await stopped(409, ["`counter.said`"], code.replace("main.said", "all[1].said"), { lives, keep: ["state", "counter.turns"] });
    await stopped(409, ["`counter.said`", "several"], `${code} counter([], 0);`, { lives, keep: ["state"], drop: ["counter.turns"] });
  },

  async "the start keeps no instance or argument alive"() {
    const code = `class Base {} class Page extends Base { constructor() { super() } } const keep = (it) => () => it;
      const all = [new Page(), new Base(), new Page(), keep([])()].map((it) => new WeakRef(it));`;
    const lives = `process.getBuiltinModule("v8").setFlagsFromString("--expose-gc");
      return new Promise((it) => setTimeout(it)).then(() => (process.getBuiltinModule("vm").runInNewContext("gc")(), assert.ok(!all.some((it) => it.deref()))))`;
    await carried(code, { lives: lives.replaceAll("process.getBuiltinModule", "__driftwood.require"), drop: ["all"], restart: ["lives.then"] });
  },

  async "a constant that the new code begins a variable with stays as it is"() {
    const old = "const BASIC = { limit: 5 }; let plan = null;";
    const check = "assert.deepEqual([plan, BASIC], [{ limit: 99 }, { limit: 5 }])";
    await carried(old, { next: old.replace("null", "BASIC"), lives: "plan = { limit: 99 }", keep: ["plan"], check });
  },

  async "any default export is a variable, and so is a URL in a frozen object"() {
    for (const value of ["await Promise.resolve([])", "globalThis.nothing ?? []"]) {
      const files = { "main.ts": `import said from "./store";`, "store.ts": `export default ${value};` };
      await stopped(409, ["`store.default`"], files, { lives: "said.push(1)" });
      await carried(files, { lives: "said.push(1)", keep: ["store.default"], check: "assert.deepEqual(said, [1])" });
    }
    const code = "const settings = Object.freeze({ next: new URL('http://a/') });";
    await carried(code);
    await stopped(409, ["`settings`"], code, { lives: "settings.next.search = 'page=2'" });
  },

  async "a new field gets no default that a subclass or its constructor replaces"() {
    const old = "class A { constructor(public n = 5) {} } class Guest extends A { constructor() { super(1) } } const kept = [];";
    const [next, options] = [old.replace("n = 5", "n = 5, public mayPay = true"), { lives: "kept.push(new Guest())", keep: ["kept"] }];
    await carried(old, { ...options, next, check: "assert.equal(kept[0].mayPay, true)" });
    await stopped(409, ["`mayPay`"], old, { ...options, next: next.replace("super(1)", "super(1, false)") });
    await stopped(409, ["`tags`"], old, { ...options, next: old.replace("5) {}", "5, tags = null) { tags ??= []; this.tags = tags }") });
  },

  async "a debounced function makes it wait, also once its library has set the next timer"() {
    const library = "export default (run, ms) => Object.assign(() => void setTimeout(() => (globalThis.hasFired(), setTimeout(run, ms))), { ms });";
    const files = { "main.ts": `import debounce from "debounce"; function save() {} const saveSoon = debounce(save, 600_000);`, "node_modules/debounce/index.js": library };
    await carried(files, { check: "assert.equal(saveSoon.ms, 600_000)" });
    for (const lives of ["saveSoon()", "saveSoon(); return new Promise((it) => (globalThis.hasFired = it))"]) {
      await stopped(503, ["`save`"], files, { lives });
      await carried(files, { lives, restart: ["save"] });
    }
  },

  async "what the project changes in a library's objects is state"() {
    const library = `export const hooks = [], byName = {}, tools = new Map(), table = new Set(Array(9000).keys());
      export default Object.assign(() => {}, { defaults: { headers: {} }, delete() {} });`;
    const imports = `import client, { hooks, byName, tools, table } from "package"; import * as all from "package";`;
    for (const [change, path, check] of [
      ["hooks.push(1)", "hooks", "assert.deepEqual(hooks, [1])"],
      ["all.tools.set('a', 1)", "all.tools", "assert.equal(tools.get('a'), 1)"],
      ["byName[String(1)] = 2", "byName", "assert.equal(byName[1], 2)"],
      ["Object.assign(client.defaults, { tries: 2 })", "client.defaults", "assert.equal(client.defaults.tries, 2)"],
      ["client.defaults.headers['token'] = 'a'", "client.defaults.headers.token", "assert.equal(client.defaults.headers.token, 'a')"],
      ["process.env.TOKEN = 'a'", "process.env.TOKEN", "assert.equal(process.env.TOKEN, 'a')"],
    ]) {
      const files = (more) => ({ "main.ts": `${imports} function say() { table.has(1); client.delete(); ${change} } ${more}`, "node_modules/package/index.js": library });
      const [code, lives] = [files(""), "say()"];
      await carried(code);
      await carried(files("say();"));
      await stopped(409, [`\`${path}\``, "neither"], code, { lives });
      assert.deepEqual((await upgrade(code, { lives, is_dry_run: true })).proposal.keep, [path]);
      await carried(code, { lives, keep: [path], check });
    }
    const found = await upgrade("const name = 'TOKEN';", { lives: "process.env[name] = 'a'", is_dry_run: true });
    assert.deepEqual([found.proposal.keep, Object.keys(found.proposal.undecided)], [[], ["process.env"]]);
  },

  async "a file of the project's that is imported as a package is has no second name"() {
    const paths = JSON.stringify({ compilerOptions: { baseUrl: ".", paths: { "@/*": ["./*"] } } });
    const files = { "main.ts": `import { state } from "@/store";`, "store.ts": "export const state = { said: [], n: 0 };", "tsconfig.json": paths };
    await carried(files, { lives: "state.said.push(1); state.n++", keep: ["store.state"], check: "assert.deepEqual(state, { said: [1], n: 1 })" });
  },

  async "a dry run drops no server or client that has been given data in any other way"() {
    const library = "export class Server { listen() {} getConnections() {} } export class Client { makeRequest() {} buildRequest() {} fetchWithTimeout() {} }";
    for (const [kind, store, lives] of [
      ["Server", "Object.assign(it, { history: [] })", "it.history.push(1)"],
      ["Server", "it['history'] = []", "it.history.push(1)"],
      ["Server", "it.isPaused = false", "it.isPaused = true"],
      ["Server", "const name = 'history'", "it[name] = [1]"],
      ["Client", "it.history = []", "it.history.push(1)"],
    ]) {
      const files = { "main.ts": `import { ${kind} } from "package"; const it: any = new ${kind}(); ${store};`, "node_modules/package/index.js": library };
      const { keep, drop, undecided } = (await upgrade(files, { lives, is_dry_run: true })).proposal;
      assert.ok(drop.length === 0 && keep.length + Object.keys(undecided).length === 1, store);
    }
  },

  async "a large table is carried without its removed key"() {
    const code = "const stock = new Map(Array.from({ length: 6000 }, (_, at) => [`sku${at}`, 1]));";
    await carried(code, { keep: ["stock"], lives: "stock.delete('sku1')", check: "assert.equal(stock.size, 5999)" });
  },

  async "no key moves to another item of an array"() {
    const [ann, bob] = ["{ name: 'ann', admin: true }", "{ name: 'bob' }"];
    const [code, options] = [`const users = [${ann}, ${bob}];`, { lives: "users.push(1)", keep: ["users"] }];
    await stopped(409, ["`users[0].admin`"], code, { ...options, next: `const users = [${bob}, ${ann}];` });
    await carried(code, { ...options, next: code.replace("'bob'", "'bob', age: 3"), check: "assert.equal(users[1].age, 3)" });
  },

  async "no key moves between items that have the same scalars"() {
    const [one, other] = ["{ role: 'user', rights: [] }", "{ role: 'user' }"];
    await stopped(409, ["`users[0].rights`"], `const users = [${one}, ${other}];`, { next: `const users = [${other}, ${one}];`, lives: "users.push(1)", keep: ["users"] });
  },

  async "expected failure: an object literal that only a library holds is named"() {
    const main = `import { serve, ask } from "package"; serve({ said: [], fetch() { this.said.push(1) } });`;
    const files = { "main.ts": main, "node_modules/package/index.js": "export let ask; export const serve = (it) => { ask = it };" };
    assert.equal(await upgrade(files, { lives: "ask.fetch()" }), "it was carried", "a known issue has been fixed");
  },

  async "expected failure: what a library keeps in its own globals is named"() {
    const files = { "main.ts": `import { say } from "package";`, "node_modules/package/index.js": "const said = []; export const say = (it) => said.push(it);" };
    assert.equal(await upgrade(files, { lives: "say(1)" }), "it was carried", "a known issue has been fixed");
  },

  async "a dry run does not drop what is stored on a server"() {
    const files = { "main.ts": `import { Server } from "package"; const server: any = new Server(); server.timeout = 5;`, "node_modules/package/index.js": "export class Server { listen() {} getConnections() {} }" };
    assert.deepEqual((await upgrade(files, { is_dry_run: true })).proposal.drop, ["server"]);
    files["main.ts"] += "server.history = [];";
    const lives = "server.history.push(1)";
    assert.deepEqual((await upgrade(files, { lives, is_dry_run: true })).proposal, { keep: ["server.history"], drop: [], undecided: {} });
    await carried(files, { lives, keep: ["server.history"], check: "assert.deepEqual(server.history, [1])" });
    const client = { "main.ts": `import { Client } from "package"; const client = new Client(); const clear = (it) => (it.messages = []);` };
    client["node_modules/package/index.js"] = "class Messages {} export class Client { messages = new Messages(); makeRequest() {} buildRequest() {} fetchWithTimeout() {} }";
    assert.deepEqual((await upgrade(client, { is_dry_run: true })).proposal.drop, ["client"]);
  },

  async "the start runs no getter"() {
    await carried("const settings = Object.freeze({ get token() { process.exit(1) } });", { drop: ["settings"] });
  },

  async "views share their buffer, and what is frozen stays so"() {
    const code = "const bytes = new Uint8Array(8), words = new Uint16Array(bytes.buffer, 2), memory = Object.freeze({ notes: [], n: 1 });";
    const lives = "bytes[2] = 1; const other = new Uint8Array(4); memory.notes.push(other, other.subarray(2), new DataView(other.buffer), Object.freeze([{}]), Object.seal({ a: 1 }))";
    const check = `const [other, end, view, frozen, sealed] = memory.notes; end[0] = 7; words[1] = 9;
      assert.deepEqual([words[0], bytes[4], other[2], view.getUint8(2), Object.isFrozen(frozen), Object.isSealed(sealed), Object.isFrozen(sealed)], [1, 9, 7, 7, true, true, false])`;
    const keep = ["bytes", "words", "memory"];
    await carried(code, { lives, keep, check });
    await stopped(409, ["`memory`", "frozen"], code, { next: code.replace("n: 1", "n: 2"), lives, keep });
  },

  async "a constant is never overwritten, and stays the object that is meant"() {
    const code = "const IDLE = { is: 'idle' }, BUSY = { is: 'busy' }, SYSTEM = { is: 'old' }, said = [SYSTEM]; let now = IDLE;";
    const check = "assert(now === BUSY); assert.deepEqual([IDLE, SYSTEM, said], [{ is: 'idle' }, { is: 'new' }, [{ is: 'old' }, 1]])";
    await carried(code, { next: code.replace("old", "new"), lives: "now = BUSY; said.push(1)", keep: ["now", "said"], check });
  },

  async "a rollback leaves behind a new field only while it has its first value"() {
    const next = "class Message { text = 'a'; } const said = [];";
    const [code, back] = [next.replace("'a';", "'a'; pinned = false;"), { next, keep: ["said"], is_reversed: true }];
    await carried(code, { lives: "said.push(new Message())", check: "assert.deepEqual({ ...said[0] }, { text: 'a' })", ...back });
    await stopped(409, ["`said`", "`pinned`"], code, { lives: "said.push(new Message()); said[0].pinned = true", ...back });
  },

  async "imported data and a CommonJS file's exports are variables too"() {
    const files = {
      "main.ts": `import prices from "./prices.json" assert { type: "json" }; import other from "./other.json" with { type: "json" }; import store from "./store.cjs"; void [prices, other, store];`,
      "prices.json": '{ "tea": 3 }',
      "other.json": JSON.stringify(Array.from({ length: 9000 }, (_, at) => ({ at }))),
      "store.cjs": "exports.notes = []; exports.add = (it) => exports.notes.push(it);",
    };
    const [lives, keep] = ["prices.tea = 4; store.add(1)", ["prices", "store.exports.notes"]];
    await carried(files);
    await stopped(409, ["`other`"], files, { lives: "other[8000].at = 0" });
    assert.deepEqual((await upgrade(files, { lives, is_dry_run: true })).proposal.keep.sort(), keep);
    await carried(files, { lives, keep, check: "assert.deepEqual([prices.tea, store.add(2)], [4, 2])" });
  },

  async "a state of the last release is checked against its own enums"() {
    const [code, lives] = ["enum Status { Open, Rejected } const said = [];", "said.push(Status.Rejected)"];
    await stopped(409, ["`said`", "`Status` to `keep`"], code, { lives, keep: ["said"], state: "by value" });
    const asked = { lives, keep: ["said", "Status"], state: "with its enums" };
    await carried(code, { ...asked, next: code.replace("Rejected", "Rejected, New"), check: "assert.deepEqual([said, Status.New], [[Status.Rejected], 2])" });
    await stopped(409, ["`Status.Rejected`"], code, { ...asked, next: code.replace("Open", "Open, New") });
    // That entry may stay for the next release.
    await carried(code, { ...asked, state: undefined });
  },

  async "what a state of the last release cannot show must be named"() {
    const code = "class Agent { stop = new AbortController(); notes: any = { a: 1 }; credits = 100 } const agent = new Agent();";
    const options = { lives: "agent.notes.b = 2; agent.credits = 0", keep: ["agent.notes"], state: "in parts" };
    await stopped(409, ["`agent.credits`"], code, options);
    await carried(code, { ...options, drop: ["agent.credits"], check: "assert.deepEqual(agent.notes, { a: 1, b: 2 })" });
    await stopped(409, ["`agent.notes.c`"], code, { ...options, drop: ["agent"], next: code.replace("a: 1", "a: 1, c: 0") });
  },
};

for (const [name, test] of Object.entries(TESTS)) await test().catch((cause) => assert.fail(new Error(name, { cause })));
