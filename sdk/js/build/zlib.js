// Lets guest/inflate.js call the zlib that is compiled into the engine.
//
// The engine exports nothing of it, but it does make a JavaScript function of each import. So wit/world.wit
// declares an import with the type of zlib's `inflate`, and the one call of that is pointed at the real thing.

import { readFile } from "node:fs/promises";

import { assemble, leb128, readNumber, split } from "./snapshot.js";

const [IMPORT_SECTION, CODE_SECTION, CALL] = [2, 10, 0x10];
const IMPORT = "driftwood:host/bytes@0.1.0 inflate";

/** The code has no names. Only `inflate` has the address of the text "incorrect header check". */
const MARK = Buffer.from("41dfc3c700", "hex");

/**
 * @param {Uint8Array} spliced The engine, with its imports.
 * @param {Buffer} stock It as it was before. The functions that call the imports come after its own.
 */
export function exposeInflate(spliced, stock) {
  const engine = Buffer.from(spliced);
  const sections = split(engine);
  const imports = importNames(sections.find(({ id }) => id === IMPORT_SECTION).body);
  const code = sections.find(({ id }) => id === CODE_SECTION);
  const bodies = items(code.body);
  const [stockCount] = readNumber(split(stock).find(({ id }) => id === CODE_SECTION).body, 0);

  const call = Buffer.from([CALL, ...leb128(imports.indexOf(IMPORT))]);
  const inflate = onlyPlace(bodies, (body) => body.includes(MARK));
  const caller = onlyPlace(bodies, (body, place) => place >= stockCount - imports.length && body.includes(call) && body.length < 1000);
  const [body, at] = [bodies[caller], bodies[caller].indexOf(call)];
  bodies[caller] = Buffer.concat([body.subarray(0, at + 1), Buffer.from(leb128(imports.length + inflate)), body.subarray(at + call.length)]);
  code.body = Buffer.concat([Buffer.from(leb128(bodies.length)), ...bodies.flatMap((it) => [Buffer.from(leb128(it.length)), it])]);
  return assemble(engine, sections);
}

/** @type {(bodies: Buffer[], test: (body: Buffer, place: number) => boolean) => number} */
function onlyPlace(bodies, test) {
  const places = bodies.flatMap((body, place) => (test(body, place) ? [place] : []));
  if (places.length !== 1) throw new Error("cannot find zlib's `inflate`, or its import, in this componentize-js");
  return places[0];
}

/** A count, and then each item's length and bytes. @param {Buffer} section */
function items(section) {
  let [count, at] = readNumber(section, 0);
  return Array.from({ length: count }, () => {
    const [length, start] = readNumber(section, at);
    return section.subarray(start, (at = start + length));
  });
}

/** The engine imports only functions: two names, a byte for the kind, and a type. @param {Buffer} section */
function importNames(section) {
  let [count, at] = readNumber(section, 0);
  const name = () => {
    const [length, start] = readNumber(section, at);
    return section.toString("utf8", start, (at = start + length));
  };
  return Array.from({ length: count }, () => {
    const names = `${name()} ${name()}`;
    [, at] = readNumber(section, at + 1);
    return names;
  });
}

/** A plugin for esbuild. Git, ZIP and PDF packages inflate with `pako`, which is zlib written out in JavaScript. */
export const pakoOnEngine = {
  name: "pako on the engine's zlib",
  /** @param {{ onLoad(options: { filter: RegExp }, load: (file: { path: string }) => Promise<object>): void }} bundler */
  setup(bundler) {
    bundler.onLoad({ filter: /node_modules\/pako\/lib\/zlib\/inflate\.js$/ }, async ({ path }) => ({
      contents: `${await readFile(path, "utf8")}\n;module.exports.inflate = __driftwood.inflateForPako(module.exports.inflate);`,
      loader: "js",
    }));
  },
};
