// Hands a program's top-level variables to new code, as that code's `[upgrade]` says.
//
// `give` runs in the old code and `take` in the new. Each returns an HTTP status and a body. The state is a line of
// findings, a line with the variables, and the bytes of their buffers. **Later releases must read it.**
// crates/protocol/src/plan.rs has the plan, and dry_run.rs beside it the findings.

import { concat } from "../bytes.js";
import { isWithin, Names } from "./names.js";
import { canCarry, CannotCarry, CONTAINERS, hidesState, isEmpty, kindOf, Packer, partsOf } from "./packing.js";
import { findPending } from "./pending.js";
import { Pouring } from "./pouring.js";

/** @import { Place } from "./names.js" */
/**
 * @typedef {{ keep: { new: string, old: string }[], drop: string[], restart: string[], is_reversed: boolean, is_paused: boolean, is_dry_run: boolean }} Plan
 * @typedef {[number, string | Uint8Array]} Answer
 * @typedef {Map<string, string>} Refused
 * @typedef {{ name: string, value: any, from: number, to: number }} Variable Its own objects are those entries.
 */

const [REFUSED, MUST_WAIT] = [409, 503];

/** @type {(place: Place | string | undefined) => place is Place} */
const isPlace = (place) => typeof place === "object";

/** @type {(refused: Refused) => Answer} */
const refusal = (refused) => [REFUSED, [...refused].map(([name, why]) => `\`${name}\` ${why}`).join("; ")];

/** @type {(names: string[], joint: string) => string} */
const listed = (names, joint) => names.map((it) => `\`${it}\``).join(joint);

/** A dry run goes on after a refusal, so that it finds them all. @param {Plan} plan @returns {Answer} */
export function give(plan) {
  const names = new Names();
  const isDropped = (/** @type {string} */ name) => plan.drop.some((it) => names.covers(it, name));
  const refused = new Map(Object.entries(names.unreachable).filter(([name]) => !isDropped(name) || plan.keep.some((it) => isWithin(it.old, name))));
  const { kept, fresh } = findKept(plan, names, refused);
  const { variables, constants } = names.variables();
  const isKept = (/** @type {string} */ name) => [...kept.values()].some((it) => isWithin(it.name, name) && isWithin(name, it.variable));
  const unlisted = [...variables].filter(([name]) => !isKept(name) && !isDropped(name) && !refused.has(name));
  const absent = fresh.length > 0 ? `, and the old code has no ${listed(fresh, " or ")}` : "";
  for (const [name] of unlisted) refused.set(name, `is in neither \`keep\` nor \`drop\`${absent}`);
  if (refused.size > 0 && !plan.is_dry_run) return refusal(refused);

  const { abandoned, waiting } = findPending(plan.restart, plan.is_paused);
  const reasons = Object.keys(waiting).map((it) => `\`${it}\` is suspended, and is not in \`restart\``);
  if (reasons.length > 0 && !plan.is_dry_run) return [MUST_WAIT, reasons.join("; ")];
  const { packer, packed } = pack(kept, names, refused);
  if (refused.size > 0 && !plan.is_dry_run) return refusal(refused);

  const seen = new Set([...unlisted.map(([, value]) => value), ...[...kept.values()].map((it) => it.value)]);
  const findings = {
    carried: [...kept].map(([name, place]) => (name === place.name ? name : `${name}=${place.name}`)),
    dropped: [...variables.keys()].filter((it) => isDropped(it) && !isKept(it)),
    constants: constants.filter((it) => !isKept(it)),
    fresh,
    refused: Object.fromEntries(refused),
    waiting,
    abandoned,
    unlisted: Object.fromEntries(unlisted.map(([name, value]) => [name, survey(name, value, seen, names)])),
  };
  const contents = { variables: packed, entries: packer.entries, fields: packer.fields, beside: leftBeside(kept, names, isDropped) };
  return [200, concat([new TextEncoder().encode(`${JSON.stringify(findings)}\n${JSON.stringify(contents)}\n`), ...packer.pieces])];
}

/** @param {Plan} plan @param {Uint8Array} state @returns {Answer} */
export function take(plan, state) {
  const start = state.indexOf(10) + 1;
  const end = state.indexOf(10, start);
  const contents = JSON.parse(new TextDecoder().decode(state.subarray(start, end)));
  /** @type {Variable[]} */
  const variables = contents.variables;
  const [names, refused, places] = [new Names(), new Map(), new Map()];
  for (const kept of plan.keep) {
    const place = (plan.is_reversed ? [kept.new, kept.old] : [kept.new]).map((it) => names.find(it)).find(isPlace);
    if (place && Object.hasOwn(names.unreachable, place.variable)) refused.set(kept.new, names.unreachable[place.variable]);
    else if (place) places.set(kept.new, place);
    else if (variables.some((it) => it.name === kept.new) || !plan.is_reversed) refused.set(kept.new, "is in `keep`, but the new code has no such variable, or has not loaded its module");
  }
  for (const [old, renamed] of Object.entries(contents.beside)) {
    const place = names.find(renamed);
    if (!isPlace(place) || isEmpty(place.value)) refused.set(old, "holds something that the new code would lack, and is in neither `keep` nor `drop`");
  }

  const pouring = new Pouring(contents.entries, contents.fields, state.subarray(end + 1), names);
  /** @type {((variable: Variable) => void)[]} */
  const steps = [
    ({ name, value }) => places.has(name) && pouring.pair(value, places.get(name).value, name),
    ({ from, to }) => pouring.make(from, to),
    ({ from, to }) => pouring.fill(from, to),
    ({ name, value }) => pouring.bind(value, places.get(name)),
  ];
  for (const step of steps) {
    for (const variable of variables) attempt(variable.name, refused, () => step(variable));
    if (refused.size > 0) return plan.is_dry_run ? [200, JSON.stringify({ refused: Object.fromEntries(refused) })] : refusal(refused);
  }
  return [200, "{}"];
}

/** @param {string} name @param {Refused} refused @param {() => void} step */
function attempt(name, refused, step) {
  try {
    step();
    return true;
  } catch (error) {
    refused.set(name, error instanceof CannotCarry ? error.message : `cannot be carried: ${error}`);
    return false;
  }
}

/** By their new names, and those that only the new code has. A rename may have been made already. @param {Plan} plan @param {Names} names @param {Refused} refused */
function findKept(plan, names, refused) {
  /** @type {Map<string, Place>} */
  const kept = new Map();
  const fresh = [];
  for (const { new: renamed, old } of plan.keep) {
    const found = [names.find(old), names.find(renamed)];
    const place = found.find(isPlace) ?? found.find(Boolean);
    if (isPlace(place)) kept.set(renamed, place);
    else if (place) refused.set(old, `is in \`keep\`, but the old code's \`${place}\` has no such part`);
    else if (renamed === old) fresh.push(old);
    else refused.set(old, `is to become \`${renamed}\`, but the old code has neither`);
  }
  return { kept, fresh };
}

/** Takes what cannot be packed out of `kept`. @param {Map<string, Place>} kept @param {Names} names @param {Refused} refused @returns {{ packer: Packer, packed: Variable[] }} */
function pack(kept, names, refused) {
  const packer = new Packer(names);
  /** @type {Variable[]} */
  const packed = [];
  for (const [name, place] of kept) {
    const from = packer.entries.length;
    if (attempt(place.name, refused, () => packed.push({ name, value: packer.add(place.value), from, to: packer.entries.length }))) continue;
    const parts = partsOf(place.name, place.value, new Set(), names);
    refused.set(place.name, `${refused.get(place.name)}; ${parts.length > 0 ? `keep its parts instead: ${listed(parts, ", ")}` : "put it in `drop`"}`);
    kept.delete(name);
    return pack(kept, names, refused);
  }
  return { packer, packed };
}

/** The other containers of an object of which parts are kept, each with its path in the new code. @param {Map<string, Place>} kept @param {Names} names @param {(name: string) => boolean} isDropped */
function leftBeside(kept, names, isDropped) {
  const seen = new Set([...kept.values()].map((it) => it.value));
  /** @type {Record<string, string>} */
  const beside = {};
  for (const [name, { name: old, variable }] of kept) {
    const rest = old.slice(variable.length);
    const renamed = name.endsWith(rest) ? name.slice(0, -rest.length) : variable;
    const parts = rest ? partsOf(variable, names.all.get(variable).get(), seen, names) : [];
    for (const path of parts) if (!isDropped(path) && ![...kept.values()].some((it) => it.name === path)) beside[path] = renamed + path.slice(variable.length);
  }
  return beside;
}

/** What a dry run needs to propose a list for it. @param {string} name @param {unknown} value @param {Set<unknown>} seen @param {Names} names */
function survey(name, value, seen, names) {
  const can_carry = canCarry(value, names);
  const whole = can_carry || CONTAINERS.includes(kindOf(value, names)) ? null : value;
  // Whatever cannot be carried in both codes is proposed for `drop`. This is proposed for `keep`, where it refuses.
  return { can_carry: can_carry || hidesState(value, names), parts: partsOf(name, whole, seen, names), empty_parts: partsOf(name, whole, new Set(), names, true) };
}
