// Checks a state from code that 0.5.0 built, which says nothing of its start or of its enums.
//
// That code hands over whatever is in `keep`, and so an enum too. Its state is refused until the manifest asks for those.

import { changedMembers, enumsOf, membersIn, scalarsIn } from "./enums.js";
import { isObject, isWithin } from "./names.js";
import { insideOf } from "./start.js";
import { isStateless } from "./stateless.js";

/** @import { Names, Place } from "./names.js" */
/** @import { Entry } from "./packing.js" */
/** @import { Refused, Variable } from "./answers.js" */

const OLD = "its code was built by 0.5.0";

/** @param {Variable[]} variables @param {Entry[]} entries @param {Names} names @param {string[]} named All that is in `keep`. @param {Refused} refused */
export function checkEnums(variables, entries, names, named, refused) {
  const own = enumsOf(names);
  const given = variables.filter((it) => Object.hasOwn(own, it.name) && it.value?.[0] === "object");
  const old = Object.fromEntries(given.map((it) => [it.name, membersIn(/** @type {any} */ (entries[it.value[1]].members ?? []))]));
  // That code could not tell in a rollback either, so even a member that nothing holds yet must keep its value.
  for (const { member, value } of changedMembers(old, own)) refused.set(member, `was ${JSON.stringify(value)}, and ${OLD}: leave it that value, and change it in a later release`);
  const unchecked = Object.keys(own).filter((it) => !named.includes(it) && Object.values(own[it]).some(Number.isInteger));
  for (const { name, value, from, to } of unchecked.length > 0 ? variables.filter((it) => !given.includes(it)) : []) {
    if (![...scalarsIn(value, entries.slice(from, to))].some(Number.isInteger)) continue;
    refused.set(name, `may hold a member of an enum, and ${OLD}: add ${unchecked.map((it) => `\`${it}\``).join(" and ")} to \`keep\`, so that their values can be checked`);
  }
}

/**
 * Nothing shows which parts beside the kept ones have changed, so all must be named.
 * @param {Place[]} kept @param {string[]} beside Those that the old code has seen. @param {Names} names @param {string[]} drop @param {Refused} refused
 */
export function checkBeside(kept, beside, names, drop, refused) {
  const paths = kept.map((it) => it.name);
  const isNamed = (/** @type {string} */ path) => paths.some((it) => isWithin(path, it)) || drop.some((it) => names.covers(it, path));
  const pending = [...new Set(kept.map((it) => it.variable))].map((path) => ({ path, value: names.all.get(path).get() }));
  const unnamed = beside.filter((it) => !isNamed(it) && !pending.some(({ path, value }) => typeof value === "function" && isWithin(it, path)));
  for (const { path, value } of pending) {
    if (isNamed(path) || typeof value === "function" || isStateless(value)) continue;
    if (isObject(value) && paths.some((it) => isWithin(it, path))) pending.push(...[...insideOf(value).places].map(([step, it]) => ({ path: path + step, value: it })));
    else unnamed.push(path);
  }
  for (const path of unnamed) refused.set(path, `lies beside a kept part, and ${OLD}, which cannot tell whether it has changed: put it in \`keep\`, or it or its variable in \`drop\``);
}
