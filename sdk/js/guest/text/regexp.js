// The global `RegExp`, which gives the engine each pattern in a form that it gets right. See patterns.js.
//
// The build makes a call to it of each literal that needs that.

import { needsTables } from "./needs-tables.js";

const MAX_REMEMBERED = 64;
/** @type {Record<string, string>} */
const LINE_ENDS = { "\n": "\\n", "\r": "\\r", "\u2028": "\\u2028", "\u2029": "\\u2029" };

/** A literal inside a function is made anew by each call. */
const remembered = new Map();

const Engine = globalThis.RegExp;

/** @param {any} pattern @param {unknown} [flags] @returns {globalThis.RegExp} */
function RegExp(pattern, flags) {
  const isRegExp = typeof pattern === "object" && Boolean(pattern?.[Symbol.match] ?? pattern instanceof Engine);
  if (!new.target && isRegExp && flags === undefined && pattern.constructor === RegExp) return pattern;
  const source = `${isRegExp ? pattern.source : pattern === undefined ? "" : pattern}`;
  const allFlags = `${flags !== undefined ? flags : isRegExp ? pattern.flags : ""}`;
  /** @type {Function} */
  const Class = !new.target || new.target === RegExp ? Engine : new.target;
  if (!needsTables(source, allFlags)) return Reflect.construct(Engine, [source, allFlags], Class);
  const { model, shown, exec } = prepare(source, allFlags);
  const made = Reflect.construct(Engine, [model], Class);
  if (exec && made.exec === Engine.prototype.exec) Object.defineProperty(made, "exec", { value: exec, configurable: true, writable: true });
  if (exec && Class === Engine) Object.defineProperty(made, "constructor", { value: Copier, configurable: true, writable: true });
  return shown === undefined ? made : show(made, shown);
}

/** Schemas for a model are made from `source`, which must not grow a thousandfold. @type {(made: globalThis.RegExp, value: string) => globalThis.RegExp} */
const show = (made, value) => Object.defineProperty(made, "source", { value, configurable: true });

const { compile: engineCompile } = Engine.prototype;
Engine.prototype.compile = function compile(pattern, flags) {
  const made = RegExp(pattern, flags);
  delete this.exec;
  if (Object.hasOwn(made, "exec")) Object.defineProperties(this, { exec: Object.getOwnPropertyDescriptor(made, "exec"), constructor: { value: Copier, configurable: true } });
  return show(engineCompile.call(this, made), made.source);
};

/** @type {(source: string, flags: string) => { model: globalThis.RegExp, shown?: string, exec?: Function }} */
function prepare(source, flags) {
  const key = `${flags}/${source}`;
  if (!remembered.has(key)) {
    if (remembered.size >= MAX_REMEMBERED) remembered.clear();
    const { isChanged, ...prepared } = spellOut(source, flags);
    remembered.set(key, { ...prepared, shown: isChanged ? asInLiteral(source) : undefined });
  }
  return remembered.get(key);
}

/** @type {(source: string, flags: string) => { model: globalThis.RegExp, isChanged: boolean, exec?: Function }} */
function spellOut(source, flags) {
  try {
    return require("./patterns.js").spellOut(source, flags, Engine);
  } catch (error) {
    // The parser has a class of its own.
    throw error instanceof SyntaxError ? new SyntaxError(error.message) : error;
  }
}

/** @type {(source: string) => string} */
function asInLiteral(source) {
  const withSlashes = source.replace(/\\[^]|\[(?:\\[^]|[^\\\]])*\]|\//g, (token) => (token === "/" ? "\\/" : token));
  return withSlashes.replace(/\\?([\n\r\u2028\u2029])|\\[^]/g, (token, end) => LINE_ENDS[end] ?? token);
}

Object.defineProperties(RegExp, Object.getOwnPropertyDescriptors(Engine));
// `split` and `matchAll` copy a regular expression through this, and are quick only with the engine's own class.
Object.defineProperty(RegExp, Symbol.species, {
  get() {
    return this === RegExp ? Engine : this;
  },
});
/** Copies a regular expression that has an `exec` of its own, which the engine's class would leave out. @param {unknown} pattern @param {unknown} [flags] */
function Copier(pattern, flags) {
  return Reflect.construct(RegExp, [pattern, flags]);
}
Object.defineProperty(Copier, Symbol.species, { value: Copier });
globalThis.RegExp = Engine.prototype.constructor = __driftwood.RegExp = /** @type {any} */ (RegExp);
