// A member of an `enum` is only its value. So a state that holds a value which has changed its meaning is refused.

import { isObject } from "./names.js";
import { CannotCarry } from "./packing.js";

/** @import { Names } from "./names.js" */
/** @import { Entry } from "./packing.js" */
/** @typedef {Record<string, Record<string, string | number>>} Enums By name, the values of their members. */

/** Without what leads from a number back to its name. @param {[string, any][]} properties */
export const membersIn = (properties) => Object.fromEntries(properties.filter(([key, it]) => String(Number(key)) !== key && !isObject(it) && typeof it !== "function"));

/** @param {Names} names @returns {Enums} */
export function enumsOf(names) {
  const enums = [...names.all.values()].filter((it) => it.isEnum && isObject(it.get()));
  return Object.fromEntries(enums.map((it) => [it.name, membersIn(Object.entries(it.get()))]));
}

/** The strings and numbers in a variable, with its keys. @param {any} packed @param {Entry[]} entries @returns {Set<unknown>} */
export function scalarsIn(packed, entries) {
  const found = new Set([packed]);
  for (const { kind, items = [], members = [] } of entries) {
    for (const it of kind === "Date" ? [] : items) found.add(it);
    for (const [key, it] of members) found.add(it).add(String(Number(key)) === key ? Number(key) : key);
  }
  return found;
}

/** The members whose values mean something else in the new code, each with what has become of it. @param {Enums} old @param {Enums} own */
export function changedMembers(old, own) {
  const added = Object.keys(own).filter((it) => !Object.hasOwn(old, it));
  return Object.entries(old).flatMap(([name, members]) => {
    const values = Object.values(members);
    const areFlags = values.length > 3 && values.every((it) => typeof it === "number" && (it & (it - 1)) === 0);
    // It may have been renamed, or moved to another file.
    const successors = Object.hasOwn(own, name) ? [name] : added.filter((it) => Object.keys(members).some((key) => key in own[it]));
    const changed = successors.flatMap((it) => Object.entries(members).filter(([key, value]) => own[it][key] !== value).map(([key, value]) => ({ key, value, now: own[it][key] })));
    return changed.map(({ key, value, now }) => ({ member: `${name}.${key}`, value, areFlags, change: now === undefined ? "is gone from" : `is ${JSON.stringify(now)} in` }));
  });
}

/** @param {ReturnType<typeof changedMembers>} changed @param {() => Set<unknown>} scalars */
export function checkMembers(changed, scalars) {
  const held = changed.length > 0 ? scalars() : new Set();
  for (const { member, value, areFlags, change } of changed) {
    if (held.has(value) || (areFlags && [...held].some((it) => Number.isInteger(it) && it & Number(value)))) {
      throw new CannotCarry(`may hold \`${member}\`, which was ${JSON.stringify(value)} and ${change} the code that takes it: give each member the value that it had`);
    }
  }
}
