// Which variables and which of their parts hold state, and which list a dry run proposes for each.

import { looseState } from "./loose.js";
import { isFixed, isLibrarysFunction, isObject, isWithin, words } from "./names.js";
import { describe, kindOf, whyNot } from "./packing.js";
import { canBeRead, Comparison, First, firstAt, firstOf, firstOfLoose, insideOf, isAsWritten, isOriginal, namedIn, storedOnFunction, UNKNOWN } from "./start.js";
import { isStateless } from "./stateless.js";

/** @import { Names, Place } from "./names.js" */
/** @typedef {{ path: string, first: unknown, value: any }} Part `first` is what start.js has noted of it. */
/** @typedef {{ keep: string[], drop: string[], undecided: Record<string, string> }} Lists */

/** How far into an object a dry run looks for parts that could be kept. */
const STEPS_MAX = 3;

export class Parts {
  #names;
  /** The objects that have been in one variable since the start. That answers for them. */
  named;
  /** The same without the properties of libraries' functions. */
  #inVariables;

  /** @param {Names} names */
  constructor(names) {
    this.#names = names;
    this.#inVariables = namedIn(names);
    const stored = [...names.all.values()].filter(isLibrarysFunction).flatMap(({ name, get }) => this.#storedOn(name, get()));
    this.named = new Set([...this.#inVariables, ...stored.filter((it) => isObject(it.value) && isOriginal(it.first, it.value)).map((it) => it.value)]);
  }

  /** @param {{ name: string, variable: string, value: any }} place @returns {Part} */
  of({ name, variable, value }) {
    const { kind, written, statics, isLoose } = this.#names.all.get(variable);
    const hasProperties = kind === "code" || isLibrarysFunction(this.#names.all.get(variable));
    const steps = name.slice(variable.length).split(".").slice(1);
    const key = hasProperties ? steps.shift() : undefined;
    const first = isLoose ? firstOfLoose(this.#names.all.get(variable)) : key ? firstOf(`${variable}.${key}`, statics?.[key]?.written) : firstOf(variable, written);
    return { path: name, first: steps.reduce((it, step) => firstAt(it, `.${step}`), first), value };
  }

  /** All that has changed since the start, or cannot be shown not to have, and the constants. */
  variables() {
    /** @type {Part[][]} */
    const [variables, constants] = [[], []];
    for (const variable of this.#names.all.values()) {
      const [{ name, kind, isMade, isLiteral, written, hidesState }, value] = [variable, variable.get()];
      if (variable.isLoose) continue;
      if (kind === "code") {
        if (hidesState) variables.push({ path: name, first: UNKNOWN, value });
        // A class's static fields, and a function's properties.
        for (const [key, held] of typeof value === "function" ? Object.entries(value) : []) {
          const part = this.of({ name: `${name}.${key}`, variable: name, value: held });
          const isSame = this.#isSame(part, false) || (part.first === UNKNOWN && isObject(held) && isFixed(held, new Set()));
          if (typeof held !== "function") (isSame ? constants : variables).push(part);
        }
      } else if (variable.inLibrary) {
        const part = this.of({ name, variable: name, value });
        const isSame = this.#inVariables.has(value) ? isOriginal(part.first, value) : this.#isSame(part, true);
        if (!isSame) variables.push(part);
      } else if (isLibrarysFunction(variable)) {
        variables.push(...this.#changedOn(name, value));
      } else if (kind !== "module") {
        const part = this.of({ name, variable: name, value });
        const cannotChange = kind === "const" && !isMade && isFixed(value, new Set(), part.first === UNKNOWN);
        const isTooLarge = part.first instanceof First && part.first.isCut;
        const isConstant = cannotChange || (kind === "const" && !isObject(value) && typeof value !== "function") || this.#isSame(part, Boolean(isLiteral)) || (isTooLarge && isAsWritten(name, written, value));
        (isConstant && !isStateless(value) ? constants : variables).push(part);
      }
    }
    const loose = new Map(looseState(this.#names, this.named, variables).map((it) => [it.path, it]));
    for (const path of loose.keys()) {
      if (!this.#names.all.get(path)?.isLoose) this.#names.unreachable[path] = "is the name of several values, since its function or class has been called again, so it can only be in `drop`";
    }
    return { variables: [...variables, ...loose.values()], constants };
  }

  /** @param {string} name @param {Function} value A library's. */
  #storedOn(name, value) {
    return storedOnFunction(value).map(([key, held]) => ({ path: `${name}.${key}`, first: firstOf(`${name}.${key}`), value: held }));
  }

  /** What cannot be read there is the library's, as its globals are. A function that was made after the start is named as a whole. @param {string} name @param {Function} value @returns {Part[]} */
  #changedOn(name, value) {
    const isAssigned = (/** @type {Part} */ it) => words.assigned.has(it.path.slice(name.length + 1));
    const stored = this.#storedOn(name, value).filter((it) => !isObject(it.value) || canBeRead(it.value) || isAssigned(it));
    if (firstOf(name) !== value) return stored.some((it) => isObject(it.value) || isAssigned(it)) ? [{ path: name, first: UNKNOWN, value }] : [];
    return stored.filter((it) => !(this.#inVariables.has(it.value) ? isOriginal(it.first, it.value) : this.#isSame(it, true)));
  }

  /** @param {Part} part @param {boolean} hasOwnFunctions */
  #isSame({ first, value }, hasOwnFunctions) {
    return new Comparison(this.#names, this.named).isSame(first, value, hasOwnFunctions);
  }

  /** @param {any} value */
  #isResource(value) {
    return isStateless(value) && !this.#names.isOwn(value);
  }

  /** @param {Part} whole @returns {Part[]} */
  #changedParts({ path, first, value }) {
    const isOwn = this.#names.isOwn(value) || this.#names.all.get(path)?.isLiteral;
    const parts = [...insideOf(value).places].map(([step, held]) => ({ path: path + step, first: firstAt(first, step), value: held }));
    const isSame = (/** @type {Part} */ it) => new Comparison(this.#names, this.named).isSamePart(it.first, it.value, isOwn && typeof it.value === "function");
    return parts.filter((it) => !this.#isResource(it.value) && !isSame(it));
  }

  /** Whether it has changed in a way that none of its parts shows, or may have. @param {Part} whole */
  #hasMoreThanParts({ first, value }) {
    if (!canBeRead(value)) return true;
    const { places, rest } = insideOf(value);
    if (!(first instanceof First) || !first.places) return rest.length > 0;
    // Its parts would be poured into an object that others still hold.
    if (first.isShared && !isOriginal(first, value)) return true;
    const isRestSame = rest.length === first.rest.length && rest.every((it, at) => this.#isSame({ path: "", first: first.rest[at], value: it }, false));
    return !isRestSame || [...first.places.keys()].some((it) => !places.has(it));
  }

  /** The state in a variable that lies beside its kept parts, and is in no list. @param {Part} variable @param {string[]} kept @param {(path: string) => boolean} isDropped */
  beside(variable, kept, isDropped) {
    const [pending, found] = [[variable], /** @type {Part[]} */ ([])];
    for (const part of pending) {
      if (isDropped(part.path) || kept.includes(part.path)) continue;
      if (!kept.some((it) => isWithin(it, part.path))) found.push(part);
      else if (typeof part.value === "function") {
        // Its properties are variables of their own.
        const held = Object.keys(part.value).map((key) => `${part.path}.${key}`).filter((path) => kept.some((it) => isWithin(it, path)));
        pending.push(...held.map((path) => this.of(/** @type {Place} */ (this.#names.find(path)))));
      } else if (this.#hasMoreThanParts(part)) found.push(part);
      else pending.push(...this.#changedParts(part));
    }
    return found;
  }

  /** Nothing goes in `drop` that could hold what a user has said. What is neither kept nor that is the author's to decide. @param {Part[]} parts */
  propose(parts) {
    /** @type {Lists} */
    const lists = { keep: [], drop: [], undecided: Object.create(null) };
    for (const part of parts) this.#divide(part, 0, lists);
    return lists;
  }

  /** @param {Part} part @param {number} steps @param {Lists} lists @returns {void} */
  #divide(part, steps, lists) {
    const { path, first, value } = part;
    const held = Array.isArray(value) || value instanceof Set ? [...value] : [value];
    if (held.length > 0 && held.every((it) => this.#isResource(it))) return void lists.drop.push(path);
    // To carry it would put the old manifest's in place of the new.
    if (isObject(value) && value === globalThis.process?.env) return void (lists.undecided[path] = "is the environment, which comes from the new manifest");
    const why = whyNot(value, this.#names);
    if (!why) return void lists.keep.push(path);
    /** @type {Lists} */
    const inner = { keep: [], drop: [], undecided: Object.create(null) };
    // The new code has only those parts that were there from the start.
    const canDivide = steps < STEPS_MAX && first instanceof First && isObject(value) && first.prototype === Object.getPrototypeOf(value) && !isStateless(value);
    let isWhole = canDivide && !this.#hasMoreThanParts(part);
    for (const it of canDivide && first.places ? this.#changedParts(part) : []) {
      if (it.first === UNKNOWN || !/^\.[\p{L}_$][\p{L}\p{N}_$]*$/u.test(it.path.slice(path.length))) isWhole = false;
      else this.#divide(it, steps + 1, inner);
    }
    lists.keep.push(...inner.keep);
    const isProjects = this.#names.isOwn(value) || kindOf(value, this.#names);
    if (isWhole && inner.keep.length > 0 && (isProjects || Object.keys(inner.undecided).length === 0)) {
      lists.drop.push(...inner.drop);
      Object.assign(lists.undecided, inner.undecided);
    } else {
      const reason = typeof value === "function" ? `is ${describe(value)} that may have state in its closure` : why;
      lists.undecided[path] = inner.keep.length > 0 ? `${reason}; its parts in \`keep\` are carried even if it is in \`drop\`` : reason;
    }
  }
}
