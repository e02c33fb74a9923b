// Turns variables into a table of their objects, so that what was one object stays one.
//
// A value is itself in JSON, or else an array that begins with a tag. An object is `["object", index]`.

import { isObject } from "./names.js";

/** @import { Field, Names } from "./names.js" */
/**
 * @typedef {object} Entry
 * @property {string} kind A key of `BUILT_IN`, or the name of one of the project's classes after "class ".
 * @property {any[]} [items] An array's or a set's, a map's keys and values in turn, or what a date, a pattern or a URL is made from.
 * @property {[any, any, boolean?, boolean?][]} [members] Each key and value, whether it is hidden, and whether it is read-only.
 * @property {[number, number]} [bytes] Where they are.
 * @property {any} [buffer] That of a view, whose bytes are among the buffer's.
 * @property {number} [lock] 1 if it cannot be extended, 2 if it is sealed, and 3 if it is frozen.
 */

/** @type {Record<string, any>} */
export const BINARY = { ArrayBuffer, DataView, Uint8Array, Uint8ClampedArray, Int8Array, Uint16Array, Int16Array, Uint32Array, Int32Array, Float32Array, Float64Array, BigInt64Array, BigUint64Array };

/** @type {(kind: string) => boolean} */
export const isView = (kind) => kind === "Buffer" || (kind in BINARY && kind !== "ArrayBuffer");

/** Those of one family can take each other's contents. @type {(kind: string) => string} */
export const familyOf = (kind) => (kind === "null" ? "Object" : kind);

/** It is the same in both codes. @param {any} value @param {Names} names @returns {string} */
export function typeOf(value, names) {
  if (!isObject(value)) return value === null ? "null" : typeof value;
  return familyOf(kindOf(value, names) ?? `library ${Object.getPrototypeOf(value).constructor?.name}`);
}

/** Says why, as what follows a variable's name. */
export class CannotCarry extends Error {}

/** @param {any} value */
export function describe(value) {
  if (!isObject(value)) return value === null || value === undefined ? String(value) : `a ${typeof value}`;
  return `an object of the class \`${Object.getPrototypeOf(value)?.constructor?.name ?? "Object"}\``;
}

/** A library's class has none: the new code could not find it, and it may keep its state out of sight. @param {any} value @param {Names} names */
export function kindOf(value, names) {
  if (!isObject(value)) return undefined;
  const prototype = Object.getPrototypeOf(value);
  return names.kinds.get(prototype) ?? names.kinds.set(prototype, kindFor(prototype, names)).get(prototype);
}

/** @param {any} prototype @param {Names} names @returns {string | undefined} */
function kindFor(prototype, names) {
  if (prototype === null) return "null";
  const own = fieldsOf(prototype, names) && names.code.get(prototype.constructor);
  if (own) return `class ${own.name}`;
  if (prototype === Object.prototype) return "Object";
  if (prototype === Array.prototype) return "Array";
  // The SDK has its own classes for some of these.
  const builtIn = { Map, Set, Date, RegExp, URL, ...BINARY };
  const kind = Object.entries(builtIn).find(([, Class]) => prototype === Class.prototype)?.[0];
  return kind ?? (prototype === Buffer.prototype ? "Buffer" : undefined);
}

/** Those of a class of the project's, if all its bases are too, and none has private members. @param {any} prototype @param {Names} names */
export function fieldsOf(prototype, names) {
  /** @type {Record<string, Field>} */
  let fields;
  // How many arguments a subclass gives its base, in place of defaults.
  let passed = 0;
  for (; prototype !== Object.prototype; prototype = Object.getPrototypeOf(prototype)) {
    const own = names.code.get(prototype?.constructor);
    if (!own?.fields || own.hasPrivate || own.get().prototype !== prototype) return undefined;
    const given = Object.entries(own.fields).filter(([, it]) => it.parameter < passed).map(([name, { type }]) => [name, { isThereAtOnce: true, type }]);
    fields = Object.assign(Object.create(null), own.fields, Object.fromEntries(given), fields);
    passed = Math.max(passed, own.passed);
  }
  return fields;
}

/** The properties that it stores, without an array's items. @param {any} value @returns {[string | symbol, PropertyDescriptor][]} */
export function membersOf(value) {
  const keys = Reflect.ownKeys(value);
  const isDense = Array.isArray(value) && keys[value.length] === "length";
  return (isDense ? keys.slice(value.length + 1) : keys).map((key) => [key, Object.getOwnPropertyDescriptor(value, key)]);
}

export class Packer {
  /** @type {Entry[]} */
  entries = [];
  /** By class, the fields that the old code gives it. @type {Record<string, string[]>} */
  fields = {};
  /** The same with all that is known of each. Code of 0.5.0 reads only their names. @type {Record<string, Record<string, Field>>} */
  shapes = {};
  /** @type {Uint8Array[]} */
  pieces = [];
  #byteCount = 0;
  /** Where each buffer's bytes are. @type {Map<ArrayBuffer, number>} */
  #offsets = new Map();
  /** @type {Map<object, number>} */
  #indexes = new Map();
  /** @type {object[]} */
  #objects = [];
  #names;

  /** @param {Names} names */
  constructor(names) {
    this.#names = names;
  }

  /** After an error the packer is of no use. @param {unknown} value */
  add(value) {
    if (this.#names.code.get(value)?.hidesState) throw new CannotCarry("has a private static field, which cannot be carried");
    if (isObject(value) && !kindOf(value, this.#names)) throw new CannotCarry(`is ${describe(value)}, which cannot be carried`);
    const packed = this.#value(value);
    while (this.entries.length < this.#objects.length) this.entries.push(this.#entry(this.#objects[this.entries.length]));
    return packed;
  }

  /** @param {object} value */
  indexOf(value) {
    return this.#indexes.get(value);
  }

  /** @param {any} value @returns {any} */
  #value(value) {
    if (typeof value === "string") return value;
    if (value === undefined) return ["undefined"];
    if (typeof value === "bigint") return ["bigint", String(value)];
    if (typeof value === "number" && (!Number.isFinite(value) || Object.is(value, -0))) return ["number", Object.is(value, -0) ? "-0" : String(value)];
    if (typeof value === "symbol" && Symbol.keyFor(value) !== undefined) return ["symbol", Symbol.keyFor(value)];
    if (this.#names.code.has(value)) return ["code", this.#names.code.get(value).name];
    if (typeof value === "symbol" || typeof value === "function") throw new CannotCarry(`cannot be carried: it holds ${describe(value)}`);
    if (!isObject(value)) return value;
    if (!this.#indexes.has(value)) this.#indexes.set(value, this.#objects.push(value) - 1);
    return ["object", this.#indexes.get(value)];
  }

  /** @param {any} value @returns {Entry} */
  #entry(value) {
    const kind = kindOf(value, this.#names);
    if (!kind) throw new CannotCarry(`cannot be carried: it holds ${describe(value)}`);
    if (kind === "Date") return { kind, items: [this.#value(value.getTime())] };
    if (kind === "RegExp") return { kind, items: [value.source, value.flags, value.lastIndex] };
    if (kind === "URL") return { kind, items: [value.href] };
    if (kind === "ArrayBuffer" || isView(kind)) {
      const whole = isView(kind) ? value.buffer : value;
      if (!this.#offsets.has(whole)) {
        this.#offsets.set(whole, this.#byteCount);
        this.pieces.push(new Uint8Array(whole));
        this.#byteCount += whole.byteLength;
      }
      const from = this.#offsets.get(whole) + (value.byteOffset ?? 0);
      return { kind, bytes: [from, from + value.byteLength], buffer: isView(kind) ? this.#value(whole) : undefined };
    }
    if (kind.startsWith("class ")) this.fields[kind] ??= Object.keys((this.shapes[kind] = fieldsOf(Object.getPrototypeOf(value), this.#names)));
    const lock = Object.isExtensible(value) ? undefined : Object.isFrozen(value) ? 3 : Object.isSealed(value) ? 2 : 1;
    /** @type {Entry["members"]} */
    const members = membersOf(value).map(([key, { value: held, enumerable, writable }]) => {
      if (writable === undefined) throw new CannotCarry(`cannot be carried: it holds the getter \`${String(key)}\``);
      const isReadOnly = !writable && lock !== 3;
      return enumerable && !isReadOnly ? [this.#value(key), this.#value(held)] : [this.#value(key), this.#value(held), !enumerable, isReadOnly];
    });
    const isDense = kind === "Array" && !members.some(([key]) => key === "length");
    const items = kind === "Map" ? [...value].flat() : kind === "Set" || isDense ? [...value] : undefined;
    return { kind, members, items: items?.map((it) => this.#value(it)), lock };
  }
}

/** @param {unknown} value @param {Names} names @returns {string | undefined} */
export function whyNot(value, names) {
  try {
    new Packer(names).add(value);
  } catch (error) {
    return error instanceof CannotCarry ? error.message : `cannot be carried: ${error}`;
  }
}
