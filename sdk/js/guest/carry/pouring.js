// Makes the carried objects, or fills those of the new code that matching.js has found for them.

import { isObject } from "./names.js";
import { BINARY, CannotCarry, describe, fieldsOf, isView, membersOf } from "./packing.js";
import { stepOfKey } from "./start.js";

/** @import { Matching } from "./matching.js" */
/** @import { Field, Names, Place } from "./names.js" */
/** @import { Entry } from "./packing.js" */

const LOCKS = [undefined, Object.preventExtensions, Object.seal, Object.freeze];

/** @type {(field: Field) => unknown} */
const firstValue = ({ empty, written }) => (empty === "Map" ? new Map() : empty === "Set" ? new Set() : JSON.parse(written));

/** @type {(field: Field, value: any) => boolean} */
function hasFirstValue({ empty, written }, value) {
  if (empty) return (value instanceof Map || value instanceof Set) && value.size === 0;
  return isObject(value) ? /^(\[\]|\{\})$/.test(written) && [Array, Object].includes(value.constructor) && Object.keys(value).length === 0 : written !== undefined && Object.is(JSON.parse(written), value);
}

export class Pouring {
  /** By entry: the new code's own object, or one that has been made. @type {any[]} */
  #objects = [];
  #entries;
  /** By class, the fields that the old code gives it. @type {Record<string, Record<string, Field>>} */
  #shapes;
  /** @type {Map<string, (object: any) => void>} */
  #adapters = new Map();
  #matching;
  #bytes;
  #names;

  /**
   * @param {{ entries: Entry[], fields: Record<string, string[]>, shapes?: Record<string, Record<string, Field>> }} contents
   * @param {Matching} matching @param {Uint8Array} bytes @param {Names} names
   */
  constructor({ entries, fields, shapes }, matching, bytes, names) {
    this.#entries = entries;
    this.#matching = matching;
    this.#bytes = bytes;
    this.#names = names;
    const byNames = (/** @type {string[]} */ keys) => Object.fromEntries(keys.map((it) => [it, { isThereAtOnce: true }]));
    this.#shapes = shapes ?? Object.fromEntries(Object.entries(fields).map(([kind, keys]) => [kind, byNames(keys)]));
  }

  /** Makes the objects that have no pair. All variables must have been matched. @param {number} from @param {number} to */
  make(from, to) {
    for (let index = from; index < to; index++) this.#object(index);
  }

  /** @param {number} from @param {number} to */
  fill(from, to) {
    for (let index = from; index < to; index++) if (this.#takesContents(index) && !this.#fillIfPlain(index)) this.#fill(index);
  }

  /** All must have been filled. @param {number} from @param {number} to */
  finish(from, to) {
    for (let index = from; index < to; index++) {
      if (!this.#takesContents(index)) continue;
      const { kind, lock = 0 } = this.#entries[index];
      const object = this.#objects[index];
      if (this.#shapes[kind]) (this.#adapters.get(kind) ?? this.#adapters.set(kind, this.#adapter(object, this.#shapes[kind])).get(kind))(object);
      // How an object begins is the new code's business.
      if (lock > (this.#matching.fillings.get(index)?.isMoved ? 0 : (this.#matching.fillings.get(index)?.lock ?? 0))) LOCKS[lock](object);
    }
  }

  /** @param {any} packed @param {Place} place */
  bind(packed, { value: own, set }) {
    const value = this.#value(packed);
    if (Object.is(value, own)) return;
    if (!set) throw new CannotCarry(`has another value in the code that takes it, which ${isObject(own) && Object.isFrozen(own) ? "is frozen" : "cannot be changed"}: declare it with \`let\``);
    set(value);
  }

  /** @param {number} index */
  #takesContents(index) {
    return !this.#matching.owns[index] || this.#matching.fillings.has(index);
  }

  /** @param {number} index @returns {any} */
  #object(index) {
    return (this.#objects[index] ??= this.#matching.owns[index] ?? this.#made(this.#entries[index]));
  }

  /** @param {any} packed @returns {any} */
  #value(packed) {
    if (!Array.isArray(packed)) return packed;
    if (packed[0] === "object") return this.#objects[packed[1]];
    const [tag, text] = packed;
    if (tag === "code") return this.#code(text);
    return tag === "number" ? Number(text) : tag === "bigint" ? BigInt(text) : tag === "symbol" ? Symbol.for(text) : undefined;
  }

  /** @param {string} name */
  #code(name) {
    const code = this.#names.all.get(name)?.get();
    if (typeof code !== "function") throw new CannotCarry(`needs \`${name}\`, which the code that takes it lacks`);
    return code;
  }

  /** @param {Entry} entry */
  #made({ kind, items, bytes, buffer }) {
    if (kind === "Object") return {};
    if (kind.startsWith("class ")) return Object.create(this.#code(kind.slice("class ".length)).prototype);
    if (kind === "RegExp") return new RegExp(items[0], items[1]);
    if (kind === "URL") return new URL(items[0]);
    if (!bytes) return kind === "null" ? Object.create(null) : new /** @type {Record<string, any>} */ ({ Array, Map, Set, Date })[kind]();
    const whole = buffer ? this.#object(buffer[1]) : this.#bytes.slice(...bytes).buffer;
    const [offset, length] = [buffer ? bytes[0] - this.#entries[buffer[1]].bytes[0] : 0, bytes[1] - bytes[0]];
    if (!isView(kind)) return whole;
    return kind === "Buffer" ? Buffer.from(whole, offset, length) : new BINARY[kind](whole, offset, length / (BINARY[kind].BYTES_PER_ELEMENT ?? 1));
  }

  /** Most of a large state is like this, and users wait meanwhile. @param {number} index */
  #fillIfPlain(index) {
    const { kind, members } = this.#entries[index];
    const object = this.#objects[index];
    if (!members || kind === "Array" || kind === "Map" || kind === "Set" || this.#matching.owns[index] || this.#matching.changes.has(index)) return false;
    for (let at = 0; at < members.length; at++) {
      const member = members[at];
      // An assignment would run a setter of that name.
      if (member.length > 2 || typeof member[0] !== "string" || member[0] in object) return false;
      object[member[0]] = this.#value(member[1]);
    }
    return true;
  }

  /** @param {number} index */
  #fill(index) {
    const [object, { kind, items = [], members, bytes }, isPaired] = [this.#objects[index], this.#entries[index], this.#matching.fillings.has(index)];
    if (kind === "Date") object.setTime(this.#value(items[0]));
    if (kind === "RegExp") object.lastIndex = items[2] ?? 0;
    if (kind === "URL") object.href = items[0];
    if (bytes && isPaired) new Uint8Array(object.buffer ?? object, object.byteOffset).set(this.#bytes.subarray(...bytes));
    if (!members) return;
    const changes = this.#matching.changes.get(index);
    // These are read before the new code's object is emptied.
    const [firstProperties, firstEntries] = /** @type {[any, any][][]} */ ([[], []]);
    for (const [step, own] of changes ?? []) {
      if (own && step[0] === ".") firstProperties.push([step.slice(1), Object.getOwnPropertyDescriptor(own, step.slice(1))]);
      else if (own) firstEntries.push([...own].find(([key]) => stepOfKey(key) === step));
    }
    /** @type {(key: any, property?: PropertyDescriptor) => void} */
    const put = (key, property) => {
      if (property ? Reflect.defineProperty(object, key, property) : Reflect.deleteProperty(object, key)) return;
      if (!property || !Object.hasOwn(object, key) || !Reflect.defineProperty(object, key, { value: property.value })) {
        throw new CannotCarry(`has another \`${String(key)}\` in an object that is frozen or sealed in the code that takes it`);
      }
    };
    const isFixedArray = kind === "Array" && !Object.isExtensible(object);
    if (isFixedArray) items.forEach((it, at) => put(at, { value: this.#value(it) }));
    if (kind === "Array") put("length", { value: isFixedArray ? items.length : 0 });
    else if (kind === "Map" || kind === "Set") object.clear();
    for (let at = 0; at < items.length && !isFixedArray; at++) {
      if (kind !== "Map") object[kind === "Set" ? "add" : "push"](this.#value(items[at]));
      else if (changes?.has(stepOfKey(items[at]))) at++;
      else object.set(this.#value(items[at]), this.#value(items[++at]));
    }
    if (isPaired) {
      const staying = new Set(Object.isExtensible(object) ? [] : [...members, ...firstProperties].map(([key]) => key));
      for (const [key, { configurable }] of membersOf(object)) if (typeof key === "string" && !staying.has(key) && configurable) put(key);
    }
    for (const [key, member, isHidden, isReadOnly] of members) {
      if (kind === "Array" && key === "length") object.length = member;
      else if (!changes?.has(`.${key}`)) put(this.#value(key), { value: this.#value(member), enumerable: !isHidden, writable: !isReadOnly, configurable: true });
    }
    for (const [key, property] of firstProperties) put(key, property);
    for (const [key, value] of firstEntries) object.set(key, value);
  }

  /**
   * Returns what refuses an instance that the new code would misread, and gives it the first values of new fields.
   * @param {any} sample @param {Record<string, Field>} old @returns {(object: any) => void}
   */
  #adapter(sample, old) {
    const prototype = Object.getPrototypeOf(sample);
    const [fields, holds] = [fieldsOf(prototype, this.#names), `holds a \`${prototype.constructor.name}\``];
    if (!fields) throw new CannotCarry(`${holds}, which has private members or a library's base in the code that takes it`);
    const gone = Object.keys(old).filter((it) => !fields[it]);
    const added = Object.keys(fields).filter((it) => fields[it].isThereAtOnce && !(Object.hasOwn(old, it) && old[it].isThereAtOnce));
    const retyped = Object.keys(old).filter((it) => old[it].type && fields[it]?.type && old[it].type !== fields[it].type);
    if (gone.length + added.length + retyped.length === 0) return () => {};
    return (object) => {
      for (const name of gone.filter((it) => Object.hasOwn(object, it))) {
        // A field that is gone may only have held its first value.
        if (object[name] !== undefined && !hasFirstValue(old[name], object[name])) throw new CannotCarry(`${holds} with \`${name}\`, which the code that takes it lacks`);
        delete object[name];
      }
      for (const name of retyped.filter((it) => object[it] !== undefined && object[it] !== null)) {
        const type = isObject(object[name]) ? object[name].constructor?.name : typeof object[name];
        if (type !== fields[name].type) throw new CannotCarry(`${holds} whose \`${name}\` is ${describe(object[name])}, but \`${fields[name].type}\` in the code that takes it`);
      }
      for (const name of added.filter((it) => !(it in object) || (object[it] === undefined && fields[it].written !== undefined))) {
        if (!fields[name].empty && fields[name].written === undefined) throw new CannotCarry(`${holds} without \`${name}\`, which has no default that is written out`);
        object[name] = firstValue(fields[name]);
      }
    };
  }
}
