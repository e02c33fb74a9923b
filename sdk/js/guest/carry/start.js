// What the project's variables held when the program started, which tells state from constants.
//
// The start ends when the program first listens or connects, since until then nobody has told it anything.

import { isDeclared, isInstance, isLibrarysFunction, isObject, Names, noteListening, words } from "./names.js";
import { membersOf, typeOf } from "./packing.js";
import { isStateless, noteKeys } from "./stateless.js";

/**
 * What the new code is told of one place at the old code's start. Places and items refer to others by their indexes.
 * @typedef {object} Origin
 * @property {string} type
 * @property {boolean} isMoved The program has put another value there.
 * @property {boolean} isSame
 * @property {boolean} [isShared] The first object had other holders.
 * @property {number} [lock]
 * @property {Record<string, number>} [places] By step.
 * @property {string[]} [dataKeys] Those of `places` that the old code's text does not spell out.
 * @property {([any, number] | null)[]} [items] An array's first items that are still in it.
 */

/** What lies beyond these is not copied, and so cannot be shown to be unchanged. */
const [MEMBERS_MAX, DEPTH_MAX, BYTES_MAX] = [5000, 24, 4096];
const LOOSE_MEMBERS_MAX = 2 * MEMBERS_MAX;

/** A class with this in its text keeps something out of sight. */
const HIDES = /\.#[\w$]|rivate(Field|Add|Get|Set)|\.set\(this,|\[(native|sourceless) code\]/;

export const UNKNOWN = Symbol("unknown");

/** One object as it was. Without `places`, its inside is unknown. */
export class First {
  /** @type {Map<string, unknown> | undefined} */
  places;
  /** @type {unknown[]} */
  rest = [];
  isShared = false;
  isVariable = false;
  /** It is a variable's, and some of that was beyond the limit. */
  isCut = false;
  /** It has been made from a literal, so any object of its type may be the original. */
  isLiteral = false;

  /** @param {object} value */
  constructor(value) {
    this.prototype = Object.getPrototypeOf(value);
    this.lock = lockOf(value);
  }
}

/** By variable, and by `name.key` for the properties of classes and functions. @type {Map<string, unknown> | undefined} */
let firsts;
/** Those of the parameters in `Names.loose` that are assigned, by their setters. @type {Map<unknown, unknown>} */
const looseFirsts = new Map();
/** Those that began as parts of something else, which answers for them. Once it has let one go, that may be garbage. */
export const innerInstances = new WeakSet();
/** Imported data may be too large to copy, but the engine writes JSON quickly. @type {Map<string, string | undefined>} */
const texts = new Map();
/** @type {WeakMap<object, First>} */
const copies = new WeakMap();
/** @type {Map<object, boolean>} */
const openPrototypes = new Map();

/** @type {(value: object) => number} */
export const lockOf = (value) => (Object.isExtensible(value) ? 0 : Object.isFrozen(value) ? 3 : Object.isSealed(value) ? 2 : 1);

/** Whether all that its instances hold can be read from outside. @param {any} prototype @returns {boolean} */
export function isOpen(prototype) {
  if ([null, Object.prototype, Array.prototype, Map.prototype, Set.prototype].includes(prototype)) return true;
  if (!openPrototypes.has(prototype)) {
    const Class = Object.getOwnPropertyDescriptor(prototype, "constructor")?.value;
    const isPlain = typeof Class === "function" && !HIDES.test(Function.prototype.toString.call(Class));
    openPrototypes.set(prototype, isPlain && isOpen(Object.getPrototypeOf(prototype)));
  }
  return openPrototypes.get(prototype);
}

/** The step to a map's entry, if its key is the same in both codes. @param {unknown} key */
export const stepOfKey = (key) => (typeof key === "string" || Number.isFinite(key) ? `[${JSON.stringify(key)}]` : undefined);

/**
 * The members that the other code knows by the same step, such as `.name` or `["key"]`, and the rest. No getter runs.
 * @param {any} value @returns {{ places: Map<string, any>, rest: any[] }}
 */
export function insideOf(value) {
  const [places, rest] = [new Map(), Array.isArray(value) ? Array.from(value) : value instanceof Set ? [...Set.prototype.values.call(value)] : []];
  if (value instanceof Date || value instanceof URL || value instanceof RegExp) return { places, rest: [value instanceof Date ? value.getTime() : String(value)] };
  if (ArrayBuffer.isView(value)) return { places, rest: [new Uint8Array(value.buffer, value.byteOffset, value.byteLength).join()] };
  for (const [key, property] of membersOf(value)) {
    const held = "value" in property ? property.value : (property.get ?? property.set);
    if (typeof key === "string") places.set(`.${key}`, held);
    else rest.push(key, held);
  }
  for (const [key, held] of value instanceof Map ? Map.prototype.entries.call(value) : []) {
    if (stepOfKey(key)) places.set(stepOfKey(key), held);
    else rest.push(key, held);
  }
  return { places, rest };
}

/** @type {(value: any) => boolean} */
export const canBeRead = (value) =>
  ArrayBuffer.isView(value) ? value.byteLength <= BYTES_MAX : [Date, URL, RegExp].some((it) => value instanceof it) || isOpen(Object.getPrototypeOf(value));

/**
 * The properties of a library's function that hold data. What is private is the library's, unless the project assigns it.
 * @param {Function} value @returns {[string, any][]}
 */
export function storedOnFunction(value) {
  const stored = membersOf(value).filter(([key, it]) => typeof key === "string" && it.enumerable && "value" in it && typeof it.value !== "function");
  const all = stored.map(([key, it]) => /** @type {[string, any]} */ ([key, it.value]));
  return all.filter(([key]) => words.assigned.has(key) || !key.startsWith("_"));
}

/** @param {First} first @param {any} value @param {{ members: number, isCut?: boolean, metAgain?: Set<unknown> }} left @param {number} depth */
function fill(first, value, left, depth) {
  try {
    noteKeys(value);
    if (isStateless(value)) first.places = new Map();
    if (first.places || depth > DEPTH_MAX || !canBeRead(value)) return;
    if ((Array.isArray(value) ? value.length : value instanceof Map || value instanceof Set ? value.size : Object.keys(value).length) > left.members) {
      left.isCut = true;
      return;
    }
    const { places, rest } = insideOf(value);
    left.members -= places.size + rest.length;
    /** @param {any} held */
    const copy = (held) => {
      if (!isObject(held)) return held;
      if (copies.has(held)) left.metAgain?.add(held);
      if (copies.has(held)) return Object.assign(copies.get(held), { isShared: true });
      const inner = Object.assign(new First(held), { isLiteral: first.isLiteral });
      copies.set(held, inner);
      fill(inner, held, left, depth + 1);
      return inner;
    };
    for (const [step, held] of places) places.set(step, copy(held));
    [first.rest, first.places] = [rest.map(copy), places];
  } catch {
    // A proxy may throw, and this must never be the end of a program.
  }
}

/** A program that has connected first may make its server only afterwards. @param {{ isConnecting?: boolean }} [how] */
__driftwood.noteStart = (how) => {
  if (!how?.isConnecting) noteListening();
  if (firsts) return;
  firsts = new Map();
  const names = new Names();
  /** @type {[string, any][]} */
  const found = [];
  for (const variable of names.all.values()) {
    if (variable.isLoose) continue;
    const [{ name, kind, isData }, value] = [variable, variable.get()];
    if (isData) texts.set(name, jsonOf(value));
    // The bundler makes a `const` undefined until its declaration has run.
    if (kind === "let" || (kind === "const" && value !== undefined)) found.push([name, value]);
    if (isLibrarysFunction(variable)) for (const [key, held] of storedOnFunction(value)) found.push([`${name}.${key}`, held]);
    if (kind !== "code" || typeof value !== "function") continue;
    for (const [key, property] of membersOf(value)) if (property.enumerable && typeof key === "string") found.push([`${name}.${key}`, property.value]);
  }
  // Variables come first, so that each is copied within its own limits.
  for (const [name, value] of found) {
    if (isObject(value)) copies.set(value, Object.assign(copies.get(value) ?? new First(value), { isVariable: true, isShared: copies.has(value) }));
    firsts.set(name, isObject(value) ? copies.get(value) : value);
  }
  for (const value of new Set(found.map(([, it]) => it).filter(isObject))) {
    const left = { members: MEMBERS_MAX, isCut: false };
    fill(copies.get(value), value, left, 0);
    copies.get(value).isCut = left.isCut;
  }
  noteLoose(names);
};

/** @param {Names} names */
function noteLoose(names) {
  const left = { members: LOOSE_MEMBERS_MAX, metAgain: new Set() };
  for (const it of names.loose.toSorted((a, b) => Number(isInstance(a)) - Number(isInstance(b)))) {
    const value = it.get();
    if (copies.has(value)) {
      if (isInstance(it)) innerInstances.add(value);
      else copies.get(value).isShared = true;
    } else if (isObject(value)) {
      left.metAgain.clear();
      fill(copies.set(value, new First(value)).get(value), value, left, 0);
      for (const inner of left.metAgain) if (inner !== value) innerInstances.add(inner);
    }
    if (it.set) looseFirsts.set(it.set, isObject(value) ? copies.get(value) : value);
  }
}

/** @param {import("./names.js").Name} it @returns {unknown} */
export const firstOfLoose = ({ get, set }) => (set ? (looseFirsts.has(set) ? looseFirsts.get(set) : UNKNOWN) : (copies.get(get()) ?? UNKNOWN));

/** For one that came after the start, its literal tells. @param {string} name @param {string} [written] @returns {unknown} */
export function firstOf(name, written) {
  if (firsts?.has(name) || written === undefined) return firsts?.has(name) ? firsts.get(name) : UNKNOWN;
  const value = JSON.parse(written);
  if (!isObject(value)) return value;
  const first = Object.assign(new First(value), { isLiteral: true });
  fill(first, value, { members: Infinity }, 0);
  return first;
}

/** Whether a constant's JSON is that of its file or of its literal. @param {string} name @param {string | undefined} written @param {unknown} value */
export function isAsWritten(name, written, value) {
  const text = texts.get(name) ?? written;
  return text !== undefined && text === jsonOf(value);
}

/** @param {unknown} value */
function jsonOf(value) {
  try {
    return JSON.stringify(value);
  } catch {
    return undefined;
  }
}

/** @param {Names} names */
export const namedIn = (names) => new Set([...names.all.values()].filter((it) => !it.inLibrary && !it.isLoose && isObject(it.get()) && isOriginal(firstOf(it.name), it.get())).map((it) => it.get()));

/** Whether it had several holders at the start. @param {object} value */
export const wasShared = (value) => Boolean(copies.get(value)?.isShared);

/** @type {(first: unknown, step: string) => unknown} */
export const firstAt = (first, step) => (first instanceof First && first.places?.has(step) ? first.places.get(step) : UNKNOWN);

/** Whether it is the object that was there, whatever that holds now. @param {unknown} first @param {any} value */
export function isOriginal(first, value) {
  if (!(first instanceof First)) return first !== UNKNOWN && Object.is(first, value);
  return isObject(value) && first.prototype === Object.getPrototypeOf(value) && (first.isLiteral || copies.get(value) === first);
}

export class Comparison {
  #met = new Set();
  #names;
  #named;

  /** @param {Names} names @param {Set<unknown>} named The variables' values. Each answers for itself, wherever else it is held. */
  constructor(names, named) {
    this.#names = names;
    this.#named = named;
  }

  /**
   * A function may be a library's closure, and hold anything, unless it is known to be written in the project.
   * @param {unknown} first @param {any} value @param {boolean} hasOwnFunctions @returns {boolean}
   */
  isSame(first, value, hasOwnFunctions) {
    if (!isOriginal(first, value)) return false;
    if (!(first instanceof First)) return typeof value !== "function" || hasOwnFunctions || this.#names.code.has(value);
    if (this.#met.has(first)) return true;
    this.#met.add(first);
    if (!first.places || first.lock !== lockOf(value)) return false;
    if (isStateless(value)) return !this.#names.isOwn(value);
    const [{ places, rest }, steps] = [insideOf(value), [...first.places.keys()]];
    if (places.size !== steps.length || rest.length !== first.rest.length) return false;
    const isOwn = this.#names.isOwn(value);
    const isSamePlace = (/** @type {[string, unknown]} */ [step, held], /** @type {number} */ at) =>
      step === steps[at] && this.isSamePart(first.places.get(step), held, hasOwnFunctions || (isOwn && typeof held === "function"));
    return [...places].every(isSamePlace) && rest.every((held, at) => this.isSamePart(first.rest[at], held, hasOwnFunctions));
  }

  /** @param {unknown} first @param {any} value @param {boolean} hasOwnFunctions */
  isSamePart(first, value, hasOwnFunctions) {
    return first instanceof First && first.isVariable && this.#named.has(value) ? isOriginal(first, value) : this.isSame(first, value, hasOwnFunctions);
  }
}

/** The table of the kept variables' origins. */
export class Origins {
  /** @type {Origin[]} */
  table = [];
  /** @type {Map<First, Map<unknown, number>>} */
  #indexes = new Map();
  #names;
  #pack;

  /** @param {Names} names @param {(value: object) => any} pack For an object that has been packed. */
  constructor(names, pack) {
    this.#names = names;
    this.#pack = pack;
  }

  /** @param {unknown} first @param {any} value @param {Set<string>} spelled The words of its variable. @returns {number | undefined} */
  add(first, value, spelled) {
    if (first === UNKNOWN) return undefined;
    const isMoved = !isOriginal(first, value);
    if (!(first instanceof First)) return this.table.push({ type: typeOf(first, this.#names), isMoved, isSame: !isMoved }) - 1;
    const made = this.#indexes.get(first) ?? this.#indexes.set(first, new Map()).get(first);
    if (made.has(value)) return made.get(value);
    const isSame = new Comparison(this.#names, new Set()).isSame(first, value, true);
    /** @type {Origin} */
    const origin = { type: typeOf(Object.create(first.prototype), this.#names), isMoved, isSame, isShared: first.isShared, lock: first.lock };
    made.set(value, this.table.push(origin) - 1);
    if (!first.places) return made.get(value);
    const now = first.places.size > 0 && isObject(value) ? insideOf(value).places : new Map();
    origin.places = Object.fromEntries([...first.places].map(([step, it]) => [step, this.add(it, now.has(step) ? now.get(step) : UNKNOWN, spelled)]));
    origin.dataKeys = [...first.places.keys()].filter((it) => !isDeclared(first.prototype, it, spelled));
    if (Array.isArray(value) && first.prototype === Array.prototype && first.rest.some((it) => it instanceof First)) {
      const byFirst = new Map(value.filter(isObject).map((it) => [copies.get(it), it]));
      origin.items = first.rest.map((it) => (it instanceof First && byFirst.has(it) ? [this.#pack(byFirst.get(it)), this.add(it, byFirst.get(it), spelled)] : null));
    }
    return made.get(value);
  }
}
