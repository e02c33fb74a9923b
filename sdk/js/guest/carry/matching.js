// Matches each carried container with the one that the new code has in its place, by name and type.
//
// That code has started, and may have given its empty array to anything. So its own objects stand for the carried ones.

import { isDeclared, isObject, keyOf, words, wordsOf } from "./names.js";
import { CannotCarry, describe, familyOf, fieldsOf, isView, kindOf, Packer, typeOf, whyNot } from "./packing.js";
import { insideOf, namedIn, stepOfKey, wasShared } from "./start.js";

/** @import { Shared } from "./answers.js" */
/** @import { Names, Place } from "./names.js" */
/** @import { Entry } from "./packing.js" */
/** @import { Origin } from "./start.js" */
/**
 * What the two codes have in one place.
 * @typedef {object} Match
 * @property {any} packed
 * @property {any} own
 * @property {Origin} [origin]
 * @property {string} variable
 * @property {string} path
 * @property {boolean} [isConstant] Nothing else can be put there.
 * @property {boolean} [isHeld] `own` is part of an object that stays as it is.
 * @property {boolean} [isInArray]
 * @property {boolean} [mayBeAnother] It is in an array, and nothing shows that the new code's item in that position is the same one.
 */

const THEIRS = "the code that takes it";

/** @type {(packed: any) => number | undefined} */
const indexOf = (packed) => (Array.isArray(packed) && packed[0] === "object" ? packed[1] : undefined);

/** @type {(it: Match) => string} */
const where = (it) => (it.path === it.variable ? "" : ` at \`${it.path}\``);

/** By step. @param {Entry} entry @returns {Map<string, any>} */
function placesIn({ kind, items, members = [] }) {
  const places = new Map(members.filter(([key]) => typeof key === "string").map(([key, packed]) => [`.${key}`, packed]));
  for (let at = 0; kind === "Map" && at < items.length; at += 2) if (stepOfKey(items[at])) places.set(stepOfKey(items[at]), items[at + 1]);
  return places;
}

/** How many of the items have each scalar at each step. @param {unknown[]} items */
function countScalars(items) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  const scalars = items.filter(isObject).flatMap((it) => [...insideOf(it).places]).filter(([, held]) => held === null || /^(string|number|boolean)$/.test(typeof held));
  for (const key of scalars.map((it) => JSON.stringify(it))) counts.set(key, (counts.get(key) ?? 0) + 1);
  return counts;
}

export class Matching {
  /** By entry, the new code's object that stands for it. @type {any[]} */
  owns = [];
  /** The entries whose pairs are to be filled, each with its origin. @type {Map<number, Origin | undefined>} */
  fillings = new Map();
  /** By entry and step: the new code's object from which it takes a member, or null if it leaves that behind. @type {Map<number, Map<string, any>>} */
  changes = new Map();
  /** The paths of the new code's objects that have pairs. @type {Map<unknown, string>} */
  #taken = new Map();
  /** @type {Map<unknown, number>} */
  #editedConstants = new Map();
  #holders = new Set();
  /** By variable. @type {Map<string, Set<string>>} */
  #words = new Map();
  /** @type {Map<number, Set<unknown>>} */
  #met = new Map();
  /** @type {Match[][]} */
  #later = [[], []];
  #entries;
  #origins;
  #oldFields;
  #names;
  #isReversed;

  /** @param {{ entries: Entry[], fields: Record<string, string[]>, origins?: Origin[] }} contents @param {Names} names @param {boolean} isReversed */
  constructor({ entries, fields, origins = [] }, names, isReversed) {
    this.#entries = entries;
    this.#oldFields = fields;
    this.#origins = origins;
    this.#names = names;
    this.#isReversed = isReversed;
  }

  /** The new code's constant stands for the carried one, unless its values have been edited. So does an object of which parts are kept. @param {Shared} shared @returns {void} */
  share({ name, steps, index, isHolder }) {
    const place = this.#names.find(name);
    /** @type {(it: any, step: string) => any} */
    const at = (it, step) => (Array.isArray(it) && step[0] === "[" ? it[Number(step.slice(1, -1))] : isObject(it) ? insideOf(it).places.get(step) : undefined);
    const own = steps.reduce(at, typeof place === "object" ? place.value : undefined);
    const reshaped = new CannotCarry(`is held by a kept variable, and has other keys or types in ${THEIRS}: put it in \`drop\`, and the old one stays there`);
    if (own === undefined && typeof place === "object" && !isHolder && !/^\[\d+\]$/.test(steps.at(-1))) throw reshaped;
    if (!isObject(own) || this.owns[index]) return;
    if (isHolder) return void (kindOf(own, this.#names) === this.#entries[index].kind && (this.#holders.add(index), (this.owns[index] = own)));
    const [pairs, pending, named] = [new Map([[index, own]]), [[["object", index], own]], namedIn(this.#names)];
    let isEdited = false;
    for (const [packed, ours] of pending) {
      const types = [this.#typeOf(packed), typeOf(ours, this.#names)];
      if (types[0] !== types[1] && !types.some((it) => it === "null" || it === "undefined")) throw reshaped;
      if (indexOf(packed) === undefined || !isObject(ours)) {
        isEdited ||= isObject(ours) || JSON.stringify(packed) !== JSON.stringify(whyNot(ours, this.#names) ?? new Packer(this.#names).add(ours));
        continue;
      }
      const [entry, { places, rest }] = [this.#entries[indexOf(packed)], insideOf(ours)];
      const [theirs, items] = [placesIn(entry), entry.kind === "Map" ? entry.items.filter((_, at) => !stepOfKey(entry.items[at - (at % 2)])) : (entry.items ?? [])];
      if ([...theirs.keys()].some((it) => !places.has(it))) throw reshaped;
      isEdited ||= items.length !== rest.length || Boolean(entry.bytes);
      for (const [one, other] of [...[...theirs].map(([step, it]) => [it, places.get(step)]), ...(items.length === rest.length ? items.map((it, at) => [it, rest[at]]) : [])]) {
        if (pairs.has(indexOf(one)) || named.has(other)) continue;
        if (indexOf(one) !== undefined) pairs.set(indexOf(one), other);
        pending.push([one, other]);
      }
    }
    if (isEdited) this.#editedConstants.set(own, index);
    else for (const [inner, it] of pairs) this.#taken.set((this.owns[inner] ??= it), name + steps.join(""));
  }

  /** @param {any} packed @param {Place} place @param {number | undefined} origin @param {string} variable */
  matchVariable(packed, { value, set }, origin, variable) {
    this.#match({ packed, own: value, origin: this.#origins[origin], variable, path: variable, isConstant: !set });
  }

  /** The rest of the matching, by variable. What the program has left in its place has had the first claim. @returns {Generator<[string, () => void]>} */
  *later() {
    for (const it of this.#later[0]) yield [it.variable, () => this.#matchMoved(it)];
    for (const it of this.#later[1]) yield [it.variable, () => this.#match(it)];
  }

  /** @param {any} packed */
  #typeOf(packed) {
    if (!Array.isArray(packed)) return packed === null ? "null" : typeof packed;
    return packed[0] === "object" ? familyOf(this.#entries[packed[1]].kind) : packed[0] === "code" ? "function" : packed[0];
  }

  /** Where the new code has nothing that can change, the carried value just takes its place. @param {Match} it */
  #match(it) {
    const [type, ownType] = [this.#typeOf(it.packed), typeOf(it.own, this.#names)];
    if (it.own === null || it.own === undefined) return;
    if (type !== ownType) {
      // The program itself has put a value of another type there.
      if (it.origin ? it.origin.type === ownType : type === "null" || type === "undefined") return;
      const carried = indexOf(it.packed) === undefined ? type.replace(/^(?!null|undefined)/, "a ") : `an object of the class \`${type.replace("class ", "")}\``;
      throw new CannotCarry(`has ${carried}${where(it)}, but ${describe(it.own)} in ${THEIRS}`);
    }
    if (!isObject(it.own)) return;
    if (it.isInArray) {
      // An array's items have no names, so they get new keys, but nothing is poured into them.
      if (!this.owns[indexOf(it.packed)]) this.#matchMembers(it);
    } else if (it.origin?.isMoved && !it.isConstant) this.#later[0].push(it);
    else this.#pair(it);
  }

  /** The program has put another object in this place. Whoever else holds the first one, in either code, keeps that. @param {Match} it */
  #matchMoved(it) {
    if (this.owns[indexOf(it.packed)]) return;
    const isHeld = it.isHeld || it.origin.isShared || wasShared(it.own) || this.#taken.has(it.own) || this.#editedConstants.has(it.own) || !Object.isExtensible(it.own);
    if (isHeld) this.#matchMembers({ ...it, isHeld });
    else this.#pair(it);
  }

  /** @param {Match} it */
  #pair(it) {
    const [index, own] = [indexOf(it.packed), it.own];
    const entry = this.#entries[index];
    // One of which parts are kept may be kept whole under another name.
    if (this.owns[index] === own && !this.#holders.delete(index)) return;
    if (this.owns[index] !== own && (this.owns[index] || this.#taken.has(own))) {
      const other = this.#taken.get(own) ?? this.#taken.get(this.owns[index]) ?? "a variable of which parts are kept";
      throw new CannotCarry(`has the same object${where(it)} as \`${other}\` in only one of the two codes`);
    }
    const isEdited = this.#editedConstants.get(own) === index;
    if (!isEdited && !this.#canFill(entry, own)) return this.#matchMembers({ ...it, isHeld: true });
    this.#taken.set((this.owns[index] = own), it.path);
    if (isEdited) return;
    this.fillings.set(index, it.origin);
    if (entry.buffer) this.#pair({ ...it, packed: entry.buffer, own: own.buffer, origin: undefined });
    for (const [at, packed] of Object.isFrozen(own) && Array.isArray(own) ? entry.items.entries() : []) {
      this.#match({ ...it, packed, own: own[at], origin: this.#origins[it.origin?.items?.[at]?.[1]], path: `${it.path}[${at}]`, isConstant: true });
    }
    this.#matchMembers({ ...it, isHeld: false });
  }

  /** If not, the carried object takes its place. @param {Entry} entry @param {any} own */
  #canFill({ kind, items, members = [], bytes, buffer }, own) {
    if (bytes) {
      const [from, to] = buffer ? this.#entries[buffer[1]].bytes : bytes;
      const isSameBuffer = !buffer || (own.buffer.byteLength === to - from && own.byteOffset === bytes[0] - from && (this.owns[buffer[1]] ?? own.buffer) === own.buffer);
      return own.byteLength === bytes[1] - bytes[0] && isSameBuffer && (Boolean(buffer) || !isView(kind) || own.byteLength === own.buffer.byteLength);
    }
    if (kind === "RegExp") return own.source === items[0] && own.flags === items[1];
    if (!Object.isFrozen(own)) return true;
    /** @type {(packed: any, value: unknown) => boolean} */
    const isAlike = (packed, value) => (Array.isArray(packed) ? true : packed === value);
    const areItemsAlike = kind !== "Array" || (items?.length === own.length && items.every((it, at) => isAlike(it, own[at])));
    return areItemsAlike && members.every(([key, it]) => !Object.hasOwn(own, key) || isAlike(it, own[key]));
  }

  /** By the scalars that have not changed since the start, one of which only this item has, such as a name. @param {Match} it @param {Map<string, number>} counts */
  #isSameItem({ packed, own, origin }, counts) {
    const ours = insideOf(own).places;
    const scalars = [...placesIn(this.#entries[indexOf(packed)])].filter(([step, held]) => !Array.isArray(held) && ours.has(step) && this.#origins[origin?.places?.[step]]?.isSame);
    return scalars.every(([step, held]) => held === ours.get(step)) && scalars.some((it) => counts.get(JSON.stringify(it)) === 1);
  }

  /** @param {Match} it */
  #matchMembers(it) {
    const [index, { own, origin }] = [indexOf(it.packed), it];
    const { kind, members } = this.#entries[index];
    const met = this.#met.get(index) ?? this.#met.set(index, new Set()).get(index);
    if (!members || met.has(own)) return;
    met.add(own);
    const items = Array.isArray(own) && own.length === origin?.items?.length ? origin.items : [];
    const counts = countScalars(items.length > 1 ? own : []);
    for (const [at, item] of items.entries()) {
      const inner = { packed: item?.[0], own: own[at], origin: this.#origins[item?.[1]], variable: it.variable, path: `${it.path}[${at}]`, isInArray: true };
      if (item && this.#typeOf(inner.packed) === typeOf(inner.own, this.#names)) this.#later[1].push({ ...inner, mayBeAnother: it.mayBeAnother || (own.length > 1 && !this.#isSameItem(inner, counts)) });
    }
    const [ours, atFirst] = [insideOf(own).places, origin?.places ?? {}];
    if (ours.size === 0 && Object.keys(atFirst).length === 0) return;
    const theirs = placesIn(this.#entries[index]);
    const changes = this.changes.get(index) ?? this.changes.set(index, new Map()).get(index);
    const oldFields = this.#oldFields[kind];
    const [prototype, dataKeys] = [Object.getPrototypeOf(own), new Set(origin?.dataKeys)];
    const spelled = this.#words.get(it.variable) ?? this.#words.set(it.variable, wordsOf(it.variable)).get(it.variable);
    // An imported file of JSON spells out all its keys.
    const isSpelled = (/** @type {string} */ step) => isDeclared(prototype, step, spelled) || this.#names.all.get(it.variable)?.isData;
    /** @type {(step: string, from: any) => void} */
    const change = (step, from) => {
      if (it.mayBeAnother && (from || theirs.has(step)) && !fieldsOf(prototype, this.#names)?.[step.slice(1)]) {
        throw new CannotCarry(`differs from ${THEIRS} in \`${it.path}${step}\`, and that may be another item there; begin the array with the same items in the same order`);
      }
      changes.set(step, from);
    };
    const unknown = [...ours.keys()].filter((step) => !theirs.has(step) && !(origin?.places ? step in atFirst : oldFields?.includes(step.slice(1))));
    const added = unknown.filter((step) => isSpelled(step) || words.declared.has(keyOf(step)) || words.mentioned.has(keyOf(step)));
    for (const step of Object.keys(atFirst).filter((step) => !ours.has(step) && !dataKeys.has(step) && !fieldsOf(prototype, this.#names)?.[step.slice(1)])) {
      if (!theirs.has(step) && added.length > 0) throw new CannotCarry(`has had \`${it.path}${step}\` removed, which \`${it.path}${added[0]}\` may be in ${THEIRS}`);
      if (!theirs.has(step) || this.#origins[atFirst[step]].isSame) change(step, null);
      else if (added.length > 0 || !this.#isReversed) {
        throw new CannotCarry(`has \`${it.path}${step}\`, which ${THEIRS} lacks; to leave it behind, keep the other parts of \`${it.path}\` and drop the rest`);
      }
    }
    for (const step of added) {
      const remedy = `add it in a later release, or keep the parts of \`${it.path}\` and drop the rest`;
      if (!isSpelled(step) || (!origin?.places && !oldFields)) throw new CannotCarry(`lacks \`${it.path}${step}\`, and its code cannot tell whether that is new or has been removed; ${remedy}`);
      change(step, own);
    }
    const isConstant = this.owns[index] === own && Object.isFrozen(own);
    for (const [step, held] of [...ours].filter(([step]) => theirs.has(step))) {
      const inner = { ...it, packed: theirs.get(step), own: held, origin: this.#origins[atFirst[step]], path: it.path + step, isConstant: isConstant && step[0] === "." };
      const isNoState = inner.origin?.isSame && indexOf(inner.packed) === undefined;
      if (isNoState && this.#typeOf(inner.packed) !== typeOf(held, this.#names) && isSpelled(step)) change(step, own);
      else this.#match(inner);
    }
  }
}
