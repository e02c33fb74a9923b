// The old code's side of a hand-over.

import { concat } from "../bytes.js";
import { attempt, isPlace, MUST_WAIT, refusal } from "./answers.js";
import { enumsOf } from "./enums.js";
import { isObject, isWithin, Names, wordsOf } from "./names.js";
import { Packer } from "./packing.js";
import { Parts } from "./parts.js";
import { findPending } from "./pending.js";
import { insideOf, Origins } from "./start.js";
import { isStateless } from "./stateless.js";

/** @import { Answer, Plan, Refused, Shared, Variable } from "./answers.js" */
/** @import { Place } from "./names.js" */
/** @import { Part } from "./parts.js" */

/** Users wait for the search. What kept variables hold of the constants beyond this is carried as a copy. */
const SHARING_OBJECTS_MAX = 20_000;

/** @type {(names: string[], joint: string) => string} */
const listed = (names, joint) => names.map((it) => `\`${it}\``).join(joint);

/** A dry run goes on after a refusal, so that it finds them all. @param {Plan} plan @returns {Answer} */
export function give(plan) {
  const names = new Names();
  const parts = new Parts(names);
  const { variables, constants } = parts.variables();
  const isDropped = (/** @type {string} */ name) => plan.drop.some((it) => names.covers(it, name));
  const refused = new Map(Object.entries(names.unreachable).filter(([name]) => !isDropped(name) || plan.keep.some((it) => isWithin(it.old, name))));
  const unreachable = Object.fromEntries(refused);
  const { kept, fresh } = findKept(plan, names, refused);
  const paths = [...kept.values()].map((it) => it.name);
  const isKept = (/** @type {Part} */ { path }) => [...kept.values()].some((it) => isWithin(path, it.variable) && (isWithin(it.name, path) || isWithin(path, it.name)));
  const holders = [...new Set([...kept.values()].filter((it) => it.name !== it.variable).map((it) => it.variable))].map((it) => parts.of(/** @type {Place} */ (names.find(it))));
  const unlisted = variables.filter((it) => !isKept(it) && !isDropped(it.path) && !refused.has(it.path));
  unlisted.push(...holders.flatMap((it) => parts.beside(it, paths, isDropped)));
  const absent = fresh.length > 0 ? `, and the old code has no ${listed(fresh, " or ")}` : "";
  for (const { path } of unlisted) refused.set(path, `is in neither \`keep\` nor \`drop\`${absent}`);
  if (refused.size > 0 && !plan.is_dry_run) return refusal(refused);

  const { abandoned, waiting, holding } = findPending(plan.restart, plan.is_paused, names);
  const reasons = Object.keys(waiting).map((it) => `\`${it}\` is suspended, and is not in \`restart\``);
  if (reasons.length > 0 && !plan.is_dry_run) return [MUST_WAIT, reasons.join("; ")];
  const { packer, packed } = pack(kept, names, parts, refused);
  if (refused.size > 0 && !plan.is_dry_run) return refusal(refused);

  const proposal = parts.propose(unlisted);
  for (const path of proposal.keep.filter((path) => paths.some((it) => isWithin(it, path)))) proposal.undecided[path] = "has changed beside its kept parts: keep it in their place, or drop the rest";
  const unkept = constants.filter((it) => !isKept(it));
  const findings = {
    carried: [...kept].map(([name, place]) => (name === place.name ? name : `${name}=${place.name}`)),
    dropped: variables.filter((it) => isDropped(it.path) && !isKept(it)).map((it) => it.path),
    constants: unkept.map((it) => it.path),
    fresh,
    refused: Object.fromEntries(refused),
    waiting,
    abandoned,
    holding,
    proposal: { keep: proposal.keep.filter((it) => !(it in proposal.undecided || it in unreachable)), drop: proposal.drop, undecided: { ...proposal.undecided, ...unreachable } },
  };
  const origins = new Origins(names, (it) => ["object", packer.indexOf(it)]);
  for (const it of packed) it.origin = origins.add(parts.of(kept.get(it.name)).first, kept.get(it.name).value, wordsOf(kept.get(it.name).name));
  const shared = findShared([...unkept, ...holders], paths, isDropped, parts, packer);
  const { entries, fields, shapes } = packer;
  const contents = { variables: packed, entries, fields, beside: {}, origins: origins.table, shared, shapes, enums: enumsOf(names) };
  return [200, concat([new TextEncoder().encode(`${JSON.stringify(findings)}\n${JSON.stringify(contents)}\n`), ...packer.pieces])];
}

/** By their new names, and those that only the new code has. A rename may have been made already. @param {Plan} plan @param {Names} names @param {Refused} refused */
function findKept(plan, names, refused) {
  /** @type {Map<string, Place>} */
  const kept = new Map();
  const fresh = [];
  // An enum is in `keep` only for the sake of by-value.js.
  for (const { new: renamed, old } of plan.keep.filter((it) => !names.all.get(it.old)?.isEnum)) {
    const found = [names.find(old), names.find(renamed)];
    const place = found.find(isPlace) ?? found.find(Boolean);
    if (isPlace(place)) kept.set(renamed, place);
    else if (place) refused.set(old, `is in \`keep\`, but the old code's \`${place}\` has no such part`);
    else if (renamed === old) fresh.push(old);
    else refused.set(old, `is to become \`${renamed}\`, but the old code has neither`);
  }
  return { kept, fresh };
}

/**
 * Takes what cannot be packed out of `kept`.
 * @param {Map<string, Place>} kept @param {Names} names @param {Parts} parts @param {Refused} refused @returns {{ packer: Packer, packed: Variable[] }}
 */
function pack(kept, names, parts, refused) {
  const packer = new Packer(names);
  /** @type {Variable[]} */
  const packed = [];
  for (const [name, place] of kept) {
    const from = packer.entries.length;
    if (attempt(place.name, refused, () => packed.push({ name, value: packer.add(place.value), from, to: packer.entries.length }))) continue;
    const { keep } = parts.propose([parts.of(place)]);
    refused.set(place.name, `${refused.get(place.name)}; ${keep.length > 0 ? `keep its parts instead: ${listed(keep, ", ")}` : "put it in `drop` to do without it"}`);
    kept.delete(name);
    return pack(kept, names, parts, refused);
  }
  return { packer, packed };
}

/**
 * @param {Part[]} unkept The constants, and the variables of which parts are kept. @param {string[]} kept @param {(path: string) => boolean} isDropped
 * @param {Parts} parts @param {Packer} packer
 */
function findShared(unkept, kept, isDropped, parts, packer) {
  /** @type {Shared[]} */
  const shared = [];
  const met = new Set();
  const pending = unkept.map(({ path, value }) => ({ name: path, steps: /** @type {string[]} */ ([]), value }));
  for (const { name, steps, value } of pending) {
    const path = name + steps.join("");
    const isHolder = kept.some((it) => isWithin(it, path));
    if (kept.includes(path) || !isObject(value) || isStateless(value)) continue;
    if (!isHolder && (isDropped(path) || met.has(value) || (steps.length > 0 && parts.named.has(value)))) continue;
    met.add(value);
    if (packer.indexOf(value) !== undefined) {
      shared.push({ name, steps, index: packer.indexOf(value), isHolder });
      if (!isHolder) continue;
    }
    if (!isHolder && pending.length > SHARING_OBJECTS_MAX) continue;
    const { places, rest } = insideOf(value);
    const inside = [...places, ...(Array.isArray(value) ? rest.map((it, at) => [`[${at}]`, it]) : [])];
    for (const [step, held] of inside) if (isObject(held)) pending.push({ name, steps: [...steps, step], value: held });
  }
  return shared;
}
