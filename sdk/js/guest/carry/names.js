// The project's top-level names and the locals of its start, as build/variables.js has each file declare them.

/**
 * @typedef {{ isThereAtOnce?: boolean, written?: string, empty?: "Map" | "Set", type?: string, parameter?: number }} Field
 *   `written` is its first value as JSON, if the text has all of that. That may be the default of the `parameter` in this position.
 * @typedef {{ facts: string, get(): any, set?(value: unknown): void, root?(): any }} Declaration
 * @typedef {{ name: string, kind: "code" | "module" | "const" | "let", isMade?: boolean, isLiteral?: boolean, isEnum?: boolean, isData?: boolean, written?: string, get(): any, set?(value: unknown): void,
 *   fields?: Record<string, Field>, statics?: Record<string, Field>, hasPrivate?: boolean, passed?: number, hidesState?: boolean, isGlobal?: boolean, isLoose?: boolean, inLibrary?: "assigns" | "stores" | "calls", root?(): any }} Name
 *   See build/libraries.js for the last two.
 * @typedef {{ name: string, variable: string, value: any, set?(value: unknown): void }} Place
 */

/** A text in place of the declarations says why the build could not list them. @type {[string, Declaration[] | string][]} */
const modules = [];

/** Whether the program's own server has routes for the hand-over. */
export let servesState = false;

/**
 * What the project's text spells out. Any other key is data, such as an id or a row of a file.
 * `declared` has the keys of literals and any text outside functions, and `mentioned` the text in functions, which may run at the start or only later.
 * `assigned` has the properties that are assigned to anything but `this`.
 * @type {Record<string, Set<string>>}
 */
export const words = { declared: new Set(), mentioned: new Set(), assigned: new Set() };

/** For each file, the JSON of what build/words.js has found to define its names, until that is needed. @type {string[]} */
const definitions = [];
/** @type {Map<string, [string[], string[]][]>} */
const byName = new Map();

/** The words of the text that gives a variable its value, and of all that this uses. Files are not told apart. @param {string} path */
export function wordsOf(path) {
  for (const [name, spelled, used] of definitions.splice(0).flatMap((it) => JSON.parse(it))) (byName.get(name) ?? byName.set(name, []).get(name)).push([spelled, used]);
  const [names, found] = [new Set(path.split(".")), /** @type {Set<string>} */ (new Set())];
  for (const name of names) {
    for (const [spelled, used] of byName.get(name) ?? []) {
      for (const word of spelled) found.add(word);
      for (const other of used) names.add(other);
    }
  }
  return found;
}

/** @param {string} step Such as `.name` or `["key"]`. */
export const keyOf = (step) => (step[0] === "." ? step.slice(1) : String(JSON.parse(step)[0]));

/** The properties of anything but a plain object are its class's. @param {unknown} prototype @param {string} step @param {Set<string>} own Its variable's words. */
export const isDeclared = (prototype, step, own) => (step[0] === "." && prototype !== null && prototype !== Object.prototype) || (words.declared.has(keyOf(step)) && own.has(keyOf(step)));

/** @param {string} module @param {boolean} hasRoutes @param {Declaration[] | string} declarations @param {Record<string, any>} spelled */
__driftwood.declare = (module, hasRoutes, declarations, spelled = {}) => {
  for (const kind of Object.keys(words)) for (const word of spelled[kind] ?? []) words[kind].add(word);
  definitions.push(spelled.definitions ?? "[]");
  modules.push([module, declarations]);
  servesState ||= hasRoutes;
};

/** How often each local has been declared. A second time refuses as well as any more would. @type {Map<string, number>} */
const localCounts = new Map();

// The start ends with the first connection. A closure that is made later belongs to a socket, a pending function or a variable.
__driftwood.isStarting = true;

/** In a dry run, the locals that the new code's closures have captured since it took the state. @type {Declaration[] | undefined} */
export let resumed;

export function watchResumption() {
  resumed = [];
  // It has had no turn, so those are what it keeps for each socket.
  Object.defineProperty(__driftwood, "isStarting", { get: () => true, set() {} });
}

/** @param {string} module @param {Declaration} declaration @returns {void} */
__driftwood.declareLocal = (module, declaration) => {
  if (resumed) return void resumed.push(declaration);
  const key = module + declaration.facts;
  const count = (localCounts.get(key) ?? 0) + 1;
  localCounts.set(key, count);
  if (count <= 2) modules.push([module, [declaration]]);
};

/** A function or a class that the start has called more often makes data. Even a weak reference keeps that until the turn ends. */
const LOOSE_MAX = 16;

/** By name, the captured parameters and the instances of the start. A variable may hold each of them too. @type {Map<string, (Declaration & { isWeak?: boolean })[]>} */
const loose = new Map();
let isListening = false;

/** @returns {void} */
export function noteListening() {
  if (!isListening) for (const all of loose.values()) weaken(all.at(-1));
  isListening = true;
}

/** @param {(Declaration & { isWeak?: boolean }) | undefined} it @returns {void} */
function weaken(it) {
  try {
    if (!it || it.isWeak || it.set) return;
    const reference = isObject(it.get()) ? new WeakRef(it.get()) : undefined;
    Object.assign(it, { isWeak: true, get: () => reference?.deref() });
  } catch {
    // Its constructor has yet to call `super`.
  }
}

/** It is asked before a declaration is made, since a program that never listens goes on asking. @param {string} name @returns {boolean} */
__driftwood.wantsLoose = (name) => !isListening && !(loose.get(name)?.length >= LOOSE_MAX);

/** @param {string} name @param {Declaration} declaration @returns {void} */
__driftwood.declareLoose = (name, declaration) => {
  const all = loose.get(name) ?? loose.set(name, []).get(name);
  weaken(all.at(-1));
  weaken(declaration);
  all.push(declaration);
};

/** @param {string} name @param {object} instance @param {() => object} [get] @returns {void} */
__driftwood.noteInstance = (name, instance, get) => __driftwood.declareLoose(name, { facts: `{"kind":"const"}`, get: get ?? (() => instance) });

/** @type {(path: string, outer: string) => boolean} */
export const isWithin = (path, outer) => path === outer || path.startsWith(`${outer}.`);

/** @type {(value: unknown) => boolean} */
export const isObject = (value) => typeof value === "object" && value !== null;

/** @type {(loose: { name: string }) => boolean} */
export const isInstance = ({ name }) => name.endsWith(".this");

/** Whether it is a function that a library has made, on which a program may store things, as on Express's `app`. @param {Name} name */
export const isLibrarysFunction = ({ kind, get, isMade, isGlobal, inLibrary }) => !inLibrary && typeof get() === "function" && Boolean(isGlobal || (kind === "const" && !isMade));

export class Names {
  /** @type {Map<string, Name>} */
  all = new Map();
  /** The functions and classes that can be carried by name. @type {Map<unknown, Name>} */
  code = new Map();
  /** What packing.js has found for each prototype. @type {Map<unknown, string | undefined>} */
  kinds = new Map();
  /** What cannot be listed or reached, and why. @type {Record<string, string>} */
  unreachable = {};
  /** The captured parameters and the instances, of which those that are alone under their names are in `all` too. @type {Name[]} */
  loose = [];

  constructor() {
    /** @type {Name[]} */
    const inLibraries = [];
    for (const [module, declarations] of modules) {
      if (typeof declarations === "string") this.unreachable[module || "main"] = `is a module whose variables the build could not list (${declarations}), so it can only be in \`drop\``;
      for (const { facts, get, set, root } of typeof declarations === "string" ? [] : declarations) {
        const name = { ...JSON.parse(facts), get, set, root };
        name.name = module && !name.isGlobal ? `${module}.${name.name}` : name.name;
        if (name.inLibrary) {
          inLibraries.push(name);
          continue;
        }
        try {
          const isConstant = name.kind === "const" && (typeof get() === "function" || isFixed(get(), new Set()));
          if (this.all.has(name.name) && !name.isGlobal) {
            if (isConstant) continue;
            this.unreachable[name.name] = "is the name of several variables, in two files or in a function that has run twice, so it can only be in `drop`";
          }
          if (typeof get() === "function" && name.kind !== "let" && !name.isMade) this.code.set(get(), name);
          this.all.set(name.name, name);
        } catch {
          // Its declaration has yet to run.
        }
      }
    }
    if (inLibraries.length > 0) this.#addInLibraries(inLibraries);
    this.#addLoose();
  }

  #addLoose() {
    /** @type {Map<string, Map<unknown, Name>>} */
    const byName = new Map();
    for (const [noted, declaration] of [...loose].flatMap(([name, all]) => all.map((it) => /** @type {[string, Declaration]} */ ([name, it])))) {
      try {
        const [{ facts, set }, value] = [declaration, declaration.get()];
        if (!set && !isObject(value)) continue;
        // A base class may have noted it.
        const name = isInstance({ name: noted }) && this.isOwn(value) ? `${this.code.get(Object.getPrototypeOf(value).constructor).name}.this` : noted;
        const distinct = byName.get(name) ?? byName.set(name, new Map()).get(name);
        distinct.set(set ?? value, { ...JSON.parse(facts), name, get: set ? declaration.get : () => value, set, isLoose: true });
      } catch {
        // Its constructor has thrown.
      }
    }
    for (const [name, distinct] of byName) {
      this.loose.push(...distinct.values());
      if (distinct.size === 1 && !this.all.has(name)) this.all.set(name, this.loose.at(-1));
    }
  }

  /** An import that looks like a package's may be of one of the project's files, whose variables answer for themselves. @param {Name[]} names */
  #addInLibraries(names) {
    const own = new Set([...this.all.values()].filter((it) => it.kind !== "module").map((it) => it.get()));
    for (const name of names) {
      try {
        const value = name.get();
        const holdsData = name.inLibrary === "calls" ? [Array, Map, Set].some((it) => value instanceof it) : name.inLibrary === "assigns" || isObject(value);
        if (holdsData && !own.has(name.root())) this.all.set(name.name, name);
      } catch {
        // Nothing is there yet.
      }
    }
  }

  /** A text says which variable lacks the rest of the path. @param {string} path @returns {Place | string | undefined} */
  find(path) {
    const steps = path.split(".");
    const count = steps.findLastIndex((_, at) => this.all.has(steps.slice(0, at + 1).join("."))) + 1;
    if (count === 0) return undefined;
    const { name, get, set } = this.all.get(steps.slice(0, count).join("."));
    /** @type {Place} */
    let place = { name, variable: name, value: get(), set };
    for (const step of steps.slice(count)) {
      const holder = place.value;
      // A getter may compute a copy, to which nothing could be carried.
      const property = Object(holder) === holder ? Object.getOwnPropertyDescriptor(holder, step) : undefined;
      if (!property || !("value" in property)) return place.name;
      place = { name: `${place.name}.${step}`, variable: name, value: property.value, set: property.writable ? (value) => (holder[step] = value) : undefined };
    }
    return place;
  }

  /** A variable does not stand for the file of the same name, as `agent` might for agent.ts. @param {string} entry @param {string} path */
  covers(entry, path) {
    const [outer, place] = [this.all.get(entry), this.find(path)];
    return isWithin(path, entry) && (!outer || outer.kind === "module" || (typeof place === "object" ? place.variable : place) === entry);
  }

  /** Whether its class is the project's. @param {object} value */
  isOwn(value) {
    return isObject(value) && this.code.has(Object.getPrototypeOf(value)?.constructor);
  }
}

/** Whether nothing in it can change. @param {unknown} value @param {Set<unknown>} seen @param {boolean} trustsUrls @returns {boolean} */
export function isFixed(value, seen, trustsUrls = true) {
  if (!isObject(value) || value instanceof RegExp || (trustsUrls && value instanceof URL) || seen.has(value)) return true;
  const isPlain = [Object.prototype, Array.prototype, null].includes(Object.getPrototypeOf(value));
  // No getter may run, since the program has not asked for it.
  return isPlain && Object.isFrozen(value) && Object.values(Object.getOwnPropertyDescriptors(value)).every((it) => "value" in it && isFixed(it.value, seen.add(value), trustsUrls));
}
