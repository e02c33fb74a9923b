// Turns variables into a table of their objects, so that what was one object stays one.
//
// A value is itself in JSON, or else an array that begins with a tag. An object is `["object", index]`.

import { isObject } from "./names.js";

/** @import { Field, Names } from "./names.js" */
/**
 * @typedef {object} Entry
 * @property {string} kind A key of `BUILT_IN`, or the name of one of the project's classes after "class ".
 * @property {any[]} [items] An array's or a set's, a map's keys and values in turn, or what a date, a pattern or a URL is made from.
 * @property {[any, any, boolean?][]} [members] Each key and value, and whether it is hidden.
 * @property {[number, number]} [bytes] Where they are.
 */

/** How far into an object to look for containers that could be carried by a dotted path. */
const PART_STEPS_MAX = 3;

export const CONTAINERS = ["Object", "null", "Array", "Map", "Set"];

/** @type {Record<string, any>} */
export const BINARY = { ArrayBuffer, Uint8Array, Uint8ClampedArray, Int8Array, Uint16Array, Int16Array, Uint32Array, Int32Array, Float32Array, Float64Array, BigInt64Array, BigUint64Array };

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
  if (prototype === null) return "null";
  const own = fieldsOf(prototype, names) && names.code.get(prototype.constructor);
  if (own) return `class ${own.name}`;
  if (prototype === Object.prototype) return "Object";
  if (prototype === Array.prototype) return "Array";
  // The SDK has its own classes for some of these.
  const builtIn = { Map, Set, Date, RegExp, URL, ...BINARY };
  const kind = Object.entries(builtIn).find(([, Class]) => prototype === Class.prototype)?.[0];
  return kind ?? (value instanceof Uint8Array && Buffer.isBuffer(value) ? "Buffer" : undefined);
}

/** Those of a class of the project's, if all its bases are too, and none has private members. @param {any} prototype @param {Names} names */
export function fieldsOf(prototype, names) {
  /** @type {Record<string, Field>} */
  let fields;
  for (; prototype !== Object.prototype; prototype = Object.getPrototypeOf(prototype)) {
    const own = names.code.get(prototype?.constructor);
    if (!own?.fields || own.hasPrivate || own.get().prototype !== prototype) return undefined;
    fields = Object.assign(Object.create(null), own.fields, fields);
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
  /** @type {Uint8Array[]} */
  pieces = [];
  #byteCount = 0;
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

  /** @param {any} value @returns {any} */
  #value(value) {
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
    if (kind === "RegExp") return { kind, items: [value.source, value.flags] };
    if (kind === "URL") return { kind, items: [value.href] };
    if (kind in BINARY || kind === "Buffer") {
      this.pieces.push(kind === "ArrayBuffer" ? new Uint8Array(value) : new Uint8Array(value.buffer, value.byteOffset, value.byteLength));
      return { kind, bytes: [this.#byteCount, (this.#byteCount += value.byteLength)] };
    }
    if (kind.startsWith("class ")) this.fields[kind] ??= Object.keys(fieldsOf(Object.getPrototypeOf(value), this.#names));
    /** @type {Entry["members"]} */
    const members = membersOf(value).map(([key, property]) => {
      if (!("value" in property)) throw new CannotCarry(`cannot be carried: it holds the getter \`${String(key)}\``);
      return property.enumerable ? [this.#value(key), this.#value(property.value)] : [this.#value(key), this.#value(property.value), true];
    });
    const isDense = kind === "Array" && !members.some(([key]) => key === "length");
    const items = kind === "Map" ? [...value].flat() : kind === "Set" || isDense ? [...value] : undefined;
    return { kind, members, items: items?.map((it) => this.#value(it)) };
  }
}

/** @param {unknown} value @param {Names} names */
export function canCarry(value, names) {
  try {
    new Packer(names).add(value);
    return true;
  } catch {
    return false;
  }
}

/** Whether it is of a class of the project's, whose state is private or in a built-in base. @param {any} value @param {Names} names */
export function hidesState(value, names) {
  const isOwn = isObject(value) && names.code.has(Object.getPrototypeOf(value)?.constructor);
  let hasPrivate = false;
  for (let it = isOwn && Object.getPrototypeOf(value); it; it = Object.getPrototypeOf(it)) hasPrivate ||= names.code.get(it.constructor)?.hasPrivate;
  return Boolean(hasPrivate) || (isOwn && [Map, Set, Array].some((it) => value instanceof it));
}

/** @param {any} value */
export const isEmpty = (value) => !value || (isObject(value) && (value.size ?? Object.keys(value).length) === 0);

/**
 * The paths in an object that may be state and hold something, or else the empty ones. Those are its containers, and in
 * one of the project's own also its scalars. An array counts even if it cannot be carried, as with a library's messages.
 * @param {string} name @param {unknown} value @param {Set<unknown>} seen @param {Names} names
 */
export function partsOf(name, value, seen, names, areEmpty = false) {
  const parts = [];
  /** @type {[string, any][]} */
  let level = Object(value) === value ? [[name, value]] : [];
  for (let step = 0; step < PART_STEPS_MAX; step++) {
    const holders = level;
    level = [];
    for (const [path, holder] of holders) {
      for (const [key, { value: member }] of ArrayBuffer.isView(holder) ? [] : membersOf(holder)) {
        if (typeof key !== "string" || !/^[\p{L}_$][\p{L}\p{N}_$]*$/u.test(key) || key === "prototype" || (isObject(member) && seen.has(member))) continue;
        if (!isObject(member)) {
          if (kindOf(holder, names) && typeof member !== "function" && isEmpty(member) === areEmpty) parts.push(`${path}.${key}`);
          continue;
        }
        seen.add(member);
        if (CONTAINERS.includes(kindOf(member, names))) {
          if (areEmpty ? isEmpty(member) : !isEmpty(member) && (isListOfObjects(member) || canCarry(member, names))) parts.push(`${path}.${key}`);
        } else if (!key.startsWith("_")) level.push([`${path}.${key}`, member]);
      }
    }
  }
  return parts;
}

/** @param {unknown} value */
const isListOfObjects = (value) => Array.isArray(value) && value.every(isObject);
