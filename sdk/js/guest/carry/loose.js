// The state in the start's captured parameters and instances for which no variable answers.

import { isFixed, isInstance, isObject } from "./names.js";
import { Comparison, First, firstAt, firstOfLoose, innerInstances, insideOf, isOriginal } from "./start.js";
import { isStateless } from "./stateless.js";

/** @import { Names } from "./names.js" */
/** @import { Part } from "./parts.js" */

/** @param {Names} names @param {Set<unknown>} named @param {Part[]} variables Those that hold state. @returns {Part[]} */
export function looseState(names, named, variables) {
  /** @type {Part[][]} */
  const [parameters, instances] = [[], []];
  for (const it of names.loose.filter((it) => !(isInstance(it) && innerInstances.has(it.get())))) {
    const [first, value] = [firstOfLoose(it), it.get()];
    const isMoved = Boolean(it.set) && !isOriginal(first, value);
    const isSame = () => named.has(value) || isFixed(value, new Set()) || new Comparison(names, named).isSame(first, value, true);
    if (!(isStateless(value) && !names.isOwn(value)) && (isMoved || !isSame())) (isInstance(it) ? instances : parameters).push({ path: it.name, first, value });
  }

  // Only what is filled in its place is seen by the new code's closures too.
  const inPlace = new Set();
  for (const it of parameters.length > 0 ? variables : []) addInPlace(it.first, it.value, inPlace);
  const found = [];
  for (const it of parameters) {
    if (!inPlace.has(it.value) || !isOriginal(it.first, it.value)) found.push(it);
    addInPlace(it.first, it.value, inPlace);
  }

  const [met, outermost] = [new Set(), new Map(instances.map((it) => [it.value, it]))];
  const values = [...names.all.values()].filter((it) => !it.isLoose && it.kind !== "module").map((it) => it.get());
  removeReached([...values, ...[...variables, ...found].map((it) => it.value)], met, outermost);
  for (const [value, part] of new Map(outermost)) {
    if (!outermost.has(value)) continue;
    removeReached([value], met, outermost);
    outermost.set(value, part);
  }
  return [...found, ...outermost.values()];
}

/** @param {unknown} first @param {any} value @param {Set<unknown>} found */
function addInPlace(first, value, found) {
  if (!(first instanceof First) || found.has(value) || !isOriginal(first, value)) return;
  found.add(value);
  for (const [step, held] of first.places?.size ? insideOf(value).places : []) addInPlace(firstAt(first, step), held, found);
}

/** It walks only as far as it must. @param {unknown[]} pending @param {Set<unknown>} met @param {Map<unknown, Part>} wanted */
function removeReached(pending, met, wanted) {
  for (const value of pending) {
    if (wanted.size === 0) return;
    wanted.delete(value);
    if (!isObject(value) || met.has(value) || ArrayBuffer.isView(value)) continue;
    met.add(value);
    if (isStateless(value)) continue;
    const { places, rest } = insideOf(value);
    for (const held of [...places.values(), ...rest]) pending.push(held);
  }
}
