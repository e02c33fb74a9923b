// The new code's side of a hand-over. If it refuses, it is thrown away.

import { attempt, isPlace, refusal } from "./answers.js";
import { checkBeside, checkEnums } from "./by-value.js";
import { changedMembers, checkMembers, enumsOf, scalarsIn } from "./enums.js";
import { Matching } from "./matching.js";
import { Names, watchResumption } from "./names.js";
import { Pouring } from "./pouring.js";

/** @import { Answer, Plan, Refused, Variable } from "./answers.js" */
/** @import { Place } from "./names.js" */

/** @param {Plan} plan @param {Uint8Array} state @returns {Answer} */
export function take(plan, state) {
  const start = state.indexOf(10) + 1;
  const end = state.indexOf(10, start);
  const contents = JSON.parse(new TextDecoder().decode(state.subarray(start, end)));
  const [names, refused] = [new Names(), new Map()];
  if (plan.is_dry_run) watchResumption();
  const places = findPlaces(plan, names, contents.variables, refused);
  if (!contents.origins) {
    checkEnums(contents.variables, contents.entries, names, plan.keep.map((it) => it.new), refused);
    checkBeside([...places.values()], Object.values(contents.beside), names, plan.drop, refused);
  }

  /** @type {Variable[]} */
  const variables = contents.variables;
  const changed = changedMembers(contents.enums ?? {}, enumsOf(names));
  const matching = new Matching(contents, names, plan.is_reversed);
  const pouring = new Pouring(contents, matching, state.subarray(end + 1), names);
  /** @type {(step: (variable: Variable) => void) => () => void} */
  const forEach = (step) => () => variables.forEach((it) => attempt(it.name, refused, () => step(it)));
  const steps = [
    () => {
      forEach(({ value, from, to }) => checkMembers(changed, () => scalarsIn(value, contents.entries.slice(from, to))))();
      for (const it of contents.shared ?? []) attempt(it.name, refused, () => matching.share(it));
      forEach(({ name, value, origin }) => places.has(name) && matching.matchVariable(value, places.get(name), origin, name))();
      for (const [name, step] of matching.later()) attempt(name, refused, step);
    },
    forEach(({ from, to }) => pouring.make(from, to)),
    forEach(({ from, to }) => pouring.fill(from, to)),
    forEach(({ from, to }) => pouring.finish(from, to)),
    forEach(({ name, value }) => places.has(name) && pouring.bind(value, places.get(name))),
  ];
  for (const step of steps) {
    step();
    if (refused.size > 0) return plan.is_dry_run ? [200, JSON.stringify({ refused: Object.fromEntries(refused) })] : refusal(refused);
  }
  return [200, "{}"];
}

/** @param {Plan} plan @param {Names} names @param {Variable[]} variables @param {Refused} refused */
function findPlaces(plan, names, variables, refused) {
  /** @type {Map<string, Place>} */
  const places = new Map();
  for (const kept of plan.keep.filter((it) => !names.all.get(it.new)?.isEnum)) {
    const place = (plan.is_reversed ? [kept.new, kept.old] : [kept.new]).map((it) => names.find(it)).find(isPlace);
    if (place && Object.hasOwn(names.unreachable, place.variable)) refused.set(kept.new, names.unreachable[place.variable]);
    else if (place) places.set(kept.new, place);
    else if (variables.some((it) => it.name === kept.new) || !plan.is_reversed) refused.set(kept.new, "is in `keep`, but the code that takes it has no such variable, or has not loaded its module");
  }
  return places;
}
