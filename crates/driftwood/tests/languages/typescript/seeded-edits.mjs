// Generates a program, what it does and an edit of its source. The upgrade must refuse by name, or else give the
// state that the edited program has when it does the same natively.
//
// Usage: node seeded-edits.mjs SDK FIRST_SEED COUNT. Each code has a context of its own.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createContext, Script } from "node:vm";

const [sdk, firstSeed, count] = process.argv.slice(2);
const { build } = createRequire(`${sdk}/build.js`)("esbuild");
const { ownVariables } = await import(`${sdk}/build/variables.js`);

const KEEP_THE_SHAPE = ["nothing", "reorder field", "reorder key"];
const EDITS = [...KEEP_THE_SHAPE, ...["add", "remove", "rename"].flatMap((how) => ["member", "field", "key"].map((what) => `${how} ${what}`))];
EDITS.push("reorder member", "add required field", "retype field", "retype key", "rename class");

const bundle = async (options) => new Script((await build({ bundle: true, write: false, keepNames: true, logLevel: "silent", ...options })).outputFiles[0].text);
const CARRY = await bundle({ stdin: { contents: `export * from "./giving.js"; export * from "./taking.js";`, resolveDir: `${sdk}/guest/carry` }, globalName: "carry" });

function generator(seed) {
  const next = () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;
  const upTo = (most) => Math.floor(((next() * 2 ** 8) % 1) * (most + 1));
  return { upTo, pick: (all) => all[upTo(all.length - 1)], shuffled: (all) => all.map((it) => [next(), it]).sort(([a], [b]) => a - b).map(([, it]) => it) };
}

/** Every name and every value is unique, so a rename is a replacement of a word. */
class Program {
  count = 1000;
  retyped = [];
  renamed = Object.create(null);
  records = [];
  variables = {};

  constructor(random) {
    this.random = random;
    const names = (prefix) => Array.from({ length: 2 + random.upTo(1) }, () => this.name(prefix));
    const fields = () => Object.fromEntries([...names("f").map((it) => [it, "null"]), ...names("f").map((it) => [it, "0"])]);
    this.enums = Object.fromEntries([true, false].map((isText) => [this.name("E"), { isText, members: names("M") }]));
    this.classes = Object.fromEntries(["field", "assigned", "parameter", "inherited", "library"].map((kind) => [this.name("C"), { kind, fields: fields() }]));
    for (let made = 0; made < 4; made++) this.variables[this.name("v")] = this.value(3, true);
    // A library's object cannot be carried, so it is only a holder of parts.
    this.holder = this.instance(Object.keys(this.classes).at(-1), 2, true);
  }

  name(prefix) {
    return `${prefix}${++this.count}`;
  }

  instance(name, depth, isFirst) {
    const given = Object.entries(this.classes[name].fields).filter(([, first]) => first === "null" || this.random.upTo(1));
    return { kind: name, held: Object.fromEntries(given.map(([key, first]) => [key, first === "0" ? this.name("") : this.value(depth - 1, isFirst)])) };
  }

  /** Source text, or a tree of it. */
  value(depth, isFirst) {
    const { pick, upTo } = this.random;
    const kind = pick(["number", "text", "member", ...(depth > 0 ? ["Object", "Object", "Map", "frozen", "Array", "Array", "instance", "instance", "shared"] : [])]);
    if (kind === "member") return ((name) => `${name}.${pick(this.enums[name].members)}`)(pick(Object.keys(this.enums)));
    if (kind === "shared" && isFirst && Object.keys(this.variables).length > 0) return pick(Object.keys(this.variables));
    if (kind === "Array") return Array.from({ length: upTo(2) }, () => this.value(depth - 1, isFirst));
    if (kind === "instance") return this.instance(pick(Object.keys(this.classes).slice(0, -1)), depth, isFirst);
    if (!["Object", "Map", "frozen"].includes(kind)) return kind === "number" ? this.name("") : `"${this.name("said")}"`;
    const record = { kind, held: Object.fromEntries(Array.from({ length: 1 + upTo(2) }, () => [this.name("k"), this.value(depth - 1, isFirst)])) };
    if (isFirst) this.records.push(record);
    return record;
  }

  text(value) {
    if (typeof value === "string") return value;
    if (Array.isArray(value)) return `[${value.map((it) => this.text(it))}]`;
    const held = `{ ${Object.entries(value.held).map(([key, it]) => `${key}: typed("${key}", ${this.text(it)})`)} }`;
    return { Object: held, frozen: `Object.freeze(${held})`, Map: `new Map(Object.entries(${held}))` }[value.kind] ?? `make(${value.kind}, ${held})`;
  }

  definition(name) {
    const { kind, fields } = this.classes[name];
    const each = (line, joint = "; ") => Object.entries(fields).map(([key, first]) => line(key, first)).join(joint);
    const plain = `{ ${each((key, first) => `${key} = ${first}`)} }`;
    if (kind === "assigned") return `class ${name} { ${each((key) => `${key}: any`)}; constructor() { ${each((key, first) => `this.${key} = ${first}`)} } }`;
    if (kind === "parameter") return `class ${name} { constructor(${each((key, first) => `public ${key} = ${first}`, ", ")}) {} }`;
    return kind === "inherited" ? `class Base ${plain}\nclass ${name} extends Base {}` : `class ${name} ${plain}`;
  }

  files() {
    const [own, foreign] = [Object.keys(this.classes).slice(0, -1), Object.keys(this.classes).at(-1)];
    const library = `export ${this.definition(foreign)}
      export const typed = (name, value) => (${JSON.stringify(this.retyped)}.includes(name) && typeof value === "number" && value > 1000 ? String(value) : value);
      export function make(Class, given) { const made = new Class(); for (const key in given) if (key in made) made[key] = given[key]; return made; }`;
    const isConstant = (name) => name.slice(1) % 2 === 1;
    const main = [
      `import { ${foreign}, make, typed } from "library";`,
      ...Object.entries(this.enums).map(([name, { isText, members }]) => `enum ${name} { ${members.map((it) => (isText ? `${it} = "${it}"` : it))} }`),
      ...own.map((it) => this.definition(it)),
      ...Object.entries({ ...this.variables, v9999: this.holder }).map(([name, it]) => `${isConstant(name) ? "const" : "let"} ${name} = ${this.text(it)};`),
      // The bundler may have renamed them, so statements reach them through this.
      `Object.assign(globalThis, { make, typed, ${[...own, ...Object.keys(this.enums)]} } as any);`,
      ...[...Object.keys(this.variables), "v9999"].map((it) => `Object.defineProperty(globalThis, "${it}", { get: () => ${it}, ${isConstant(it) ? "" : `set: (it) => (${it} = it),`} enumerable: true });`),
    ];
    return { "main.ts": this.translated(main.join("\n")), "node_modules/library/index.js": this.translated(library) };
  }

  translated(text) {
    return text.replace(/\w+/g, (it) => this.renamed[it] ?? it);
  }

  /** A record's keys are declared only by its place, so those that the program has taken from there are not edited. */
  edit(edit, displaced) {
    const [{ pick, upTo, shuffled }, words] = [this.random, edit.split(" ")];
    const [how, what, name] = [words[0], words.at(-1), pick(Object.keys(this.classes))];
    const record = pick(this.records.filter(({ held }) => !Object.keys(held).some((it) => displaced.has(it)))) ?? { held: { unused: "0" } };
    const [owner, list] = what === "member" ? [pick(Object.values(this.enums)), "members"] : what === "key" ? [record, "held"] : [this.classes[name], "fields"];
    let entries = Object.entries(owner[list]);
    const chosen = pick(entries);
    if (how === "rename") this.renamed[what === "class" ? name : chosen[what === "member" ? 1 : 0]] = this.name(what === "class" ? "C" : what[0]);
    if (how === "retype" && (what === "key" || chosen[1] === "0")) this.retyped.push(chosen[0]);
    if (how === "retype" && what === "field" && chosen[1] === "0") chosen[1] = '"0"';
    if (how === "remove" && entries.length > 1) entries = entries.filter((it) => it !== chosen);
    if (how === "add") entries.splice(upTo(entries.length), 0, [this.name(what[0]), what === "member" ? this.name("M") : words.length > 2 ? "String(7)" : pick(["7", "[]"])]);
    if (how === "reorder") entries = shuffled(entries);
    owner[list] = what === "member" ? entries.map(([, it]) => it) : Object.fromEntries(entries);
  }
}

const tagOf = (value) => (typeof value === "object" && value ? value.constructor.name : undefined);

/** Each path, and its value. An object is entered once. */
function walk(roots) {
  const found = Object.keys(roots).filter((it) => /^v\d+$/.test(it)).sort().map((it) => [it, roots[it]]);
  const met = new Set();
  for (const [path, value] of found) {
    if (!tagOf(value) || met.has(value)) continue;
    met.add(value);
    const isMap = tagOf(value) === "Map";
    const step = (key) => (isMap ? `.get("${key}")` : Array.isArray(value) ? `[${key}]` : `.${key}`);
    for (const key of (isMap ? [...value.keys()] : Object.keys(value)).sort()) found.push([path + step(key), isMap ? value.get(key) : value[key]]);
  }
  return found;
}

function picture(context) {
  const first = new Map();
  const line = (path, it) => (tagOf(it) ? `${tagOf(it)} ${Object.isFrozen(it)} ${first.get(it) ?? first.set(it, path).get(it)}` : JSON.stringify(it));
  return Object.fromEntries(walk(context).map(([path, it]) => [path, line(path, it)]));
}

const run = (context, text) => new Script(`"use strict"; ${text}`).runInContext(context);

/** Returns the statements that it has run, and the keys of the records that it has taken from their places. */
function live(program, context) {
  const [{ pick, upTo }, statements, displaced] = [program.random, [], new Set()];
  const keys = (it) => (tagOf(it) === "Map" ? [...it.keys()] : tagOf(it) ? Object.keys(it) : []);
  const firstKeys = new Map(walk(context).map(([, it]) => [it, keys(it)]));
  for (let left = upTo(7); left >= 0; left--) {
    const everything = walk(context).filter(([path]) => path !== "v9999");
    const [[path, value], [other, held]] = [pick(everything), pick(everything)];
    const fresh = upTo(2) === 0 && tagOf(held) ? other : program.text(program.value(2, false));
    const [, map, key] = path.match(/^(.*)\.get\(("\w+")\)$/) ?? [];
    const put = (text) => (map ? `${map}.set(${key}, ${text})` : `${path} = ${text}`);
    const additions = { Array: `${path}.push(${fresh})`, Object: `${path}.${program.name("k")} = ${fresh}`, Map: `${path}.set("${program.name("k")}", ${fresh})` };
    const copies = { Array: `[...${path}]`, Object: `{ ...${path} }`, Map: `new Map(${path})` };
    const replacements = value > 1000 || value === 0 ? [`typed("${path.match(/(\w+)\W*$/)[1]}", ${program.name("")})`] : [fresh, copies[tagOf(value)] ?? fresh];
    const removal = map ? [`${map}.delete(${key})`] : /\.k\d+$/.test(path) ? [`delete ${path}`] : [];
    const addition = additions[tagOf(value)];
    const statement = pick([...replacements.map(put), ...removal, ...(addition ? [addition, addition, addition] : [])]);
    try {
      run(context, statement);
    } catch {
      // It is frozen, or a constant.
      continue;
    }
    statements.push(statement);
    for (const [, it] of statement === addition ? [] : walk({ v0: value })) for (const word of firstKeys.get(it) ?? keys(it)) displaced.add(word);
  }
  return { statements, displaced };
}

/** Returns what starts that code. */
async function compile(files) {
  const folder = mkdtempSync(join(tmpdir(), "seeded-"));
  mkdirSync(join(folder, "node_modules/library"), { recursive: true });
  for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, name), text);
  const main = join(folder, "main.ts");
  const script = await bundle({ entryPoints: [main], absWorkingDir: folder, plugins: [ownVariables(main)] }).finally(() => rmSync(folder, { recursive: true }));
  return () => {
    const context = createContext({ __driftwood: {}, Buffer, TextDecoder, TextEncoder, URL });
    for (const it of [CARRY, script]) it.runInContext(context);
    context.__driftwood.noteStart();
    return context;
  };
}

const planOf = (keep, is_dry_run = false) => ({ keep: keep.map((it) => ({ new: it, old: it })), drop: [], restart: [], is_dry_run });
const saidIn = (lines) => new Set(Object.values(lines).filter((it) => /^"?(said)?\d{4}"?$/.test(it)));

/** Returns the edit and what came of it. */
async function trySeed(seed) {
  const program = new Program(generator(seed * 7919));
  const oldFiles = program.files();
  const old = (await compile(oldFiles))();
  const atFirst = saidIn(picture(old));
  const { statements, displaced } = live(program, old);
  const { keep, drop, undecided } = JSON.parse(Buffer.from(old.carry.give(planOf([], true))[1]).toString().split("\n")[0]).proposal;
  const plan = planOf(seed % 2 ? keep : [...Object.keys(program.variables), ...keep.filter((it) => it.startsWith("v9999"))]);
  const [given, state] = old.carry.give(plan);

  const edit = program.random.pick(EDITS);
  program.edit(edit, displaced);
  const files = program.files();
  const story = [`seed ${seed}: ${edit}, ${plan.keep.map((it) => it.new)}`, ...Object.values(oldFiles), ...statements, "// becomes", ...Object.values(files)].join("\n");
  assert.ok(given === 200 && drop.length + Object.keys(undecided).length === 0, `${story}\n${given} ${JSON.stringify([drop, undecided])}`);
  const start = await compile(files);
  const [next, native] = [start(), start()];
  const [status, why] = next.carry.take(plan, state);
  if (status !== 200) {
    assert.ok(!KEEP_THE_SHAPE.includes(edit) && /^`v\d+/.test(why), `${story}\n${why}`);
    return `${edit}: refused`;
  }
  const got = picture(next);
  const lost = [...saidIn(picture(old))].filter((it) => !atFirst.has(it) && !saidIn(got).has(it));
  assert.ok(lost.length === 0, `${story}\nlost: ${lost}`);
  // It cannot run if it uses what the edit has removed.
  const words = new Set(Object.values(files).join().match(/\w+/g));
  const wasThere = (word) => /^[kM]\d+$/.test(word) && Object.values(oldFiles).join().includes(word);
  const usesRemoved = statements.join().match(/\w+/g)?.some((it) => wasThere(it) && !words.has(program.translated(it)));
  if (usesRemoved || (edit === "remove field" && statements.some((it) => it.match(/\.f\d+/g)?.some((step) => !Object.values(program.classes).some(({ fields }) => step.slice(1) in fields))))) return `${edit}: lost nothing`;
  run(native, program.translated(statements.join(";\n")));
  const expected = picture(native);
  const wrong = Object.keys({ ...got, ...expected }).filter((it) => got[it] !== expected[it]);
  assert.ok(wrong.length === 0, `${story}\ngot and expected: ${wrong.map((it) => `${it}: ${got[it]}, ${expected[it]}`).join("; ")}`);
  return `${edit}: exact`;
}

const outcomes = {};
for (let seed = Number(firstSeed); seed < Number(firstSeed) + Number(count); seed++) {
  const outcome = await trySeed(seed);
  outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
}
for (const [outcome, times] of Object.entries(outcomes).sort()) console.log(`${String(times).padStart(5)} ${outcome}`);
assert.ok(["exact", "refused"].every((it) => Object.keys(outcomes).some((outcome) => outcome.endsWith(it))));
