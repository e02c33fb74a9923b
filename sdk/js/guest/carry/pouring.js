// Puts carried values into the containers that the new code has made.
//
// That code has started, and may have given its empty array to anything. So each carried container is paired
// with the one in its place, if there is one, and every reference to it is pointed there.

import { isFixed, isObject } from "./names.js";
import { BINARY, CannotCarry, describe, fieldsOf, kindOf, membersOf } from "./packing.js";

/** @import { Names, Place } from "./names.js" */
/** @import { Entry } from "./packing.js" */

/** @type {(packed: any) => number | undefined} */
const indexOf = (packed) => (Array.isArray(packed) && packed[0] === "object" ? packed[1] : undefined);

/** @type {(kind: string) => string} */
const familyOf = (kind) => (kind === "null" ? "Object" : kind);

/** @type {(kind: string) => boolean} */
const isBinary = (kind) => kind in BINARY || kind === "Buffer";

export class Pouring {
  /** By index: the new code's own object, or one that has been made. @type {any[]} */
  #objects = [];
  /** The paths of the new code's own. @type {Map<unknown, string>} */
  #paired = new Map();
  #entries;
  #oldFields;
  #bytes;
  #names;

  /** @param {Entry[]} entries @param {Record<string, string[]>} oldFields @param {Uint8Array} bytes @param {Names} names */
  constructor(entries, oldFields, bytes, names) {
    this.#entries = entries;
    this.#oldFields = oldFields;
    this.#bytes = bytes;
    this.#names = names;
  }

  /** Where the new code has nothing that can change, the carried value just takes its place. @param {any} packed @param {any} own @param {string} variable @param {string} path */
  pair(packed, own, variable, path = variable) {
    const [index, ownKind, where] = [indexOf(packed), kindOf(own, this.#names), path === variable ? "" : ` at \`${path}\``];
    const { kind, items = [], members = [] } = this.#entries[index] ?? {};
    const carried = kind ? `an object of the class \`${familyOf(kind).replace("class ", "")}\`` : describe(this.#value(packed));
    const clash = () => new CannotCarry(`has ${carried}${where}, but ${describe(own)} in the new code`);
    if (isFixed(own, new Set()) || (ownKind && isBinary(ownKind) && (path !== variable || kind !== ownKind || own.byteLength !== this.#length(index)))) {
      if (path === variable && kind && own !== undefined && own !== null && !isObject(own)) throw clash();
      return;
    }
    if (!ownKind) throw new CannotCarry(`has ${describe(own)}${where} in the new code, which cannot be filled`);
    if (!kind || familyOf(kind) !== familyOf(ownKind) || !Object.isExtensible(own)) throw clash();
    if (this.#objects[index] === own) return;
    const other = this.#paired.get(own) ?? this.#paired.get(this.#objects[index]);
    if (other) throw new CannotCarry(`has the same object${where} as \`${other}\` in only one of the two codes`);
    this.#paired.set((this.#objects[index] = own), path);
    for (const [key, member] of kind === "Array" ? [] : members) {
      const property = Object.getOwnPropertyDescriptor(own, this.#value(key));
      if (property && "value" in property) this.pair(member, property.value, variable, `${path}.${key}`);
    }
    for (let at = 0; kind === "Map" && at < items.length; at += 2) {
      if (own.has(items[at])) this.pair(items[at + 1], own.get(items[at]), variable, `${path}.${items[at]}`);
    }
  }

  /** Makes the objects that have no pair. All variables must have been paired. @param {number} from @param {number} to */
  make(from, to) {
    for (let index = from; index < to; index++) this.#objects[index] ??= this.#made(this.#entries[index]);
  }

  /** @param {number} from @param {number} to */
  fill(from, to) {
    for (let index = from; index < to; index++) this.#fill(this.#objects[index], this.#entries[index]);
  }

  /** @param {any} packed @param {Place} place */
  bind(packed, { value: own, set }) {
    const value = this.#value(packed);
    if (Object.is(value, own)) return;
    if (!set) throw new CannotCarry("has another value in the new code, which cannot be changed: declare it with `let`");
    set(value);
  }

  /** @param {number} index */
  #length(index) {
    const [from, to] = this.#entries[index].bytes;
    return to - from;
  }

  /** @param {any} packed @returns {any} */
  #value(packed) {
    if (!Array.isArray(packed)) return packed;
    const [tag, text] = packed;
    if (tag === "object") return this.#objects[text];
    if (tag === "code") return this.#code(text);
    return tag === "number" ? Number(text) : tag === "bigint" ? BigInt(text) : tag === "symbol" ? Symbol.for(text) : undefined;
  }

  /** @param {string} name */
  #code(name) {
    const code = this.#names.all.get(name)?.get();
    if (typeof code !== "function") throw new CannotCarry(`needs \`${name}\`, which the new code lacks`);
    return code;
  }

  /** @param {Entry} entry */
  #made({ kind, items, bytes }) {
    if (kind.startsWith("class ")) return Object.create(this.#code(kind.slice("class ".length)).prototype);
    if (kind === "RegExp") return new RegExp(items[0], items[1]);
    if (kind === "URL") return new URL(items[0]);
    if (!bytes) return kind === "null" ? Object.create(null) : new /** @type {Record<string, any>} */ ({ Object, Array, Map, Set, Date })[kind]();
    const { buffer } = this.#bytes.slice(...bytes);
    return kind === "ArrayBuffer" ? buffer : kind === "Buffer" ? Buffer.from(buffer) : new BINARY[kind](buffer);
  }

  /** @param {any} object @param {Entry} entry */
  #fill(object, { kind, items = [], members, bytes }) {
    if (kind === "Date") object.setTime(this.#value(items[0]));
    if (bytes && this.#paired.has(object)) new Uint8Array(object.buffer ?? object, object.byteOffset).set(this.#bytes.subarray(...bytes));
    if (!members) return;
    if (kind === "Array") object.length = 0;
    else if (kind === "Map" || kind === "Set") object.clear();
    for (let at = 0; at < items.length; at++) {
      if (kind === "Map") object.set(this.#value(items[at]), this.#value(items[++at]));
      else object[kind === "Set" ? "add" : "push"](this.#value(items[at]));
    }
    // A class's instance keeps the fields that only the new code has.
    const oldFields = this.#oldFields[kind];
    for (const [key] of this.#paired.has(object) ? membersOf(object) : []) if (!oldFields || oldFields.includes(String(key))) delete object[key];
    for (const [key, member, isHidden] of members) {
      const value = this.#value(member);
      if (kind === "Array" && key === "length") object.length = value;
      else Object.defineProperty(object, this.#value(key), { value, enumerable: !isHidden, writable: true, configurable: true });
    }
    if (oldFields) this.#adapt(object, oldFields);
  }

  /** Refuses an object that the new code would misread, and gives it the defaults of new fields. @param {any} object @param {string[]} oldFields */
  #adapt(object, oldFields) {
    const prototype = Object.getPrototypeOf(object);
    const [fields, holds] = [fieldsOf(prototype, this.#names), `holds a \`${prototype.constructor.name}\``];
    if (!fields) throw new CannotCarry(`${holds}, which now has private members or a library's base`);
    const gone = oldFields.find((name) => Object.hasOwn(object, name) && !fields[name]);
    if (gone) throw new CannotCarry(`${holds} with \`${gone}\`, which the new class lacks`);
    for (const [name, { isThereAtOnce, written }] of Object.entries(fields)) {
      if (!isThereAtOnce || oldFields.includes(name) || name in object) continue;
      if (written === undefined) throw new CannotCarry(`${holds} without \`${name}\`, which has no default that is written out`);
      object[name] = JSON.parse(written);
    }
  }
}
