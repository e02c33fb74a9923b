// One app's revisions, how far its rollout has got, and the commands that say which revision its programs run.

import { carryOut } from "./api.js";
import { byId, count, faint, grid, h, time, toast } from "./dom.js";
import { know } from "./facts.js";
import { present } from "./present.js";

/** @import { Fact } from "./facts.js" */
/** @typedef {{revision: number?, programs: number, failed: number}} Count */
/** @typedef {"upgrade" | "keep_code" | {canary?: {share: number}, rollback?: object}} Kind */
/** @typedef {{revision: number, kind: Kind, stopped: string?, up_to_date: number, under_way: number, waiting: number, not_tried: number, failures: {new: number, rest: number}, rewound: number, turns_left_behind: number}} Rollout */
/** @typedef {{name: string, revision: number, revisions: Count[], rollout: Rollout?}} Released */
/** @typedef {{revision: number, deployed_at_ms: number?, changes: string[], current: boolean, way_back: boolean}} Revision */
/** @typedef {{name: string, hitch: string, why: string}} Straggler */

const STRAGGLERS_SHOWN = 50;
/** By a button's value: its label, its route, its body, and what it asks first. @type {Record<string, [string, string, object, string]>} */
const COMMANDS = {
  upgrade: ["Upgrade all", "upgrade", {}, "All its programs will get that revision."],
  promote: ["Promote", "promote", {}, "All its programs will get that revision."],
  rollback: ["Roll back", "rollback", {}, "Its programs will take their state to the earlier code. Failed ones lose their last turn."],
  keep: ["Roll back, keeping the state", "rollback", { keep_state: true }, "The earlier code's handlers will get the newer state."],
  rewind: ["Roll back and rewind", "rollback", { rewind: true }, "Its programs will forget every turn since their upgrade, and their connections will end."],
};
/** The controller's advice is for the command line. @type {Record<string, string>} */
const FLAGS = {
  "`--keep-state`": `“${COMMANDS.keep[0]}”`,
  "`--rewind`": `“${COMMANDS.rewind[0]}”`,
  "`--to`": "the menu",
};
/** @type {Record<string, string>} */
const STOPS = {
  failed_in_a_row: "three programs in a row have failed",
  only_failed: "every program that got it has failed",
  fails_more_often: "it fails more often than the old code",
};

byId("rollout").addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const { app } = form.dataset;
  const { current, wayBack } = form.querySelector("data").dataset;
  const [label, route, body, warning] = COMMANDS[/** @type {HTMLButtonElement} */ (event.submitter).value];
  const to = (route === "rollback" && Number(form.querySelector("select").value)) || undefined;
  // The leader refuses if a deploy has come between the dialog and its answer.
  const revision = Number(route === "rollback" ? (to ?? wayBack) : current) || undefined;
  if (!confirm(`${label}: ${app}${revision ? `, to revision ${revision}` : ""}? ${warning}`)) return;
  form.reset();
  steer(`${route} ${app}`, `apps/${encodeURIComponent(app)}/${route}`, { ...body, to, revision }).catch((error) => toast(withButtons(error.message)));
});

/** The answer comes once the rollout has begun. @param {string} what @param {string} path @param {object} body @returns {Promise<void>} */
async function steer(what, path, body) {
  toast(`${what}…`);
  /** @type {Rollout} */
  const { revision } = await (await carryOut(path, body)).json();
  toast(`${what}: programs are being given revision ${revision}. Releases shows how far that is.`);
}

/** @param {string} advice @returns {string} */
function withButtons(advice) {
  return advice.replaceAll(/`--[a-z-]+`/g, (flag) => FLAGS[flag] ?? flag);
}

/** For the table of apps. @param {Released} app @returns {string} */
export function summary({ revisions, rollout }) {
  const part = (/** @type {Count} */ { revision, programs, failed }) => {
    const notes = [isCanary(rollout) && revision === rollout.revision && "canary", failed && `failed: ${failed.toLocaleString()}`].filter(Boolean);
    return `${programs.toLocaleString()} on ${revision == null ? "other code" : `revision ${revision}`}${notes.length ? ` (${notes.join(", ")})` : ""}`;
  };
  return revisions.map(part).join(", ");
}

/** The card is there while the programs of one app are listed. @param {string?} name @param {Fact<Released[]>} apps @returns {void} */
export function draw(name, apps) {
  const app = apps.value?.find((it) => it.name === name);
  byId("releases").hidden = !app;
  if (!app) return;
  const path = `apps/${encodeURIComponent(app.name)}`;
  /** @type {Fact<Revision[]>} */
  const revisions = know(`${path}/revisions`);
  present(byId("revisions"), revisions, (all) => grid(["Revision", "Deployed", "Changes", "Programs", "Failed"], all.toReversed().map((it) => revisionRow(it, app))));
  keepingChoice(app.name, () => present(byId("rollout"), apps, () => [h("p", {}, progress(app.rollout)), controls(app, revisions.value ?? [])]));
  byId("stragglers").hidden = !app.rollout;
  if (app.rollout) present(byId("stragglers"), know(`${path}/stragglers`), stragglers);
}

/** The menu's choice stands while it is on offer for the same app. @param {string} app @param {() => void} redraw @returns {void} */
function keepingChoice(app, redraw) {
  const before = byId("rollout").querySelector("select");
  const chosen = before?.form.dataset.app === app ? before.value : "";
  redraw();
  const menu = byId("rollout").querySelector("select");
  if (menu.value !== chosen && [...menu.options].some((it) => it.value === chosen)) menu.value = chosen;
}

/** @param {Rollout?} rollout @returns {boolean} */
function isCanary(rollout) {
  return typeof rollout?.kind === "object" && "canary" in rollout.kind;
}

/** @param {Revision} revision @param {Released} app @returns {string[]} */
function revisionRow({ revision, deployed_at_ms, changes, current }, app) {
  const { programs = 0, failed = 0 } = app.revisions.find((it) => it.revision === revision) ?? {};
  const when = deployed_at_ms ? `${new Date(deployed_at_ms).toLocaleDateString()} ${time(deployed_at_ms)}` : "";
  return [`${revision}${current ? " (current)" : ""}`, when, changes.join(", "), programs.toLocaleString(), failed.toLocaleString()];
}

/** @param {Rollout?} rollout @returns {string} */
function progress(rollout) {
  if (!rollout) return "Programs keep the revision that they have.";
  const { revision, kind, stopped, up_to_date, under_way, waiting, not_tried, failures, rewound, turns_left_behind } = rollout;
  const what = typeof kind === "string" ? "Upgrade to" : kind.canary ? `Canary for ${kind.canary.share}% of` : "Rollback to";
  return [
    `${what} revision ${revision}: ${up_to_date} up to date, ${waiting} waiting for a turn to end, ${under_way + not_tried} to go.`,
    failures.new ? `${count(failures.new, "failure")} on it, and ${failures.rest} on other code.` : "",
    rewound ? `${count(rewound, "program")} rewound, with ${count(turns_left_behind, "turn")} left behind.` : "",
    stopped ? `It has stopped, since ${STOPS[stopped]}.` : "",
  ].join(" ");
}

/** @param {Released} app @param {Revision[]} revisions @returns {Element} */
function controls({ name, revision: current, rollout }, revisions) {
  const verbs = [isCanary(rollout) ? "promote" : "upgrade", "rollback", "keep", "rewind"];
  const earlier = revisions.filter((it) => it.revision < current).map(({ revision }) => h("option", { value: revision }, `to revision ${revision}`));
  const wayBack = revisions.find((it) => it.way_back)?.revision ?? "";
  const usual = h("option", { value: "" }, `to the revision before${wayBack && `, which is ${wayBack}`}`);
  const target = h("select", { "aria-label": "Where a rollback goes" }, usual, earlier.toReversed());
  // An element is replaced when its attributes change. If that were the form, a click under way would be lost.
  const shown = h("data", { hidden: "", "data-current": current, "data-way-back": wayBack });
  return h("form", { "data-app": name }, verbs.map((value) => h("button", { value }, COMMANDS[value][0])), target, shown);
}

/** @param {Straggler[]} all @returns {unknown} */
function stragglers(all) {
  const rows = all.slice(0, STRAGGLERS_SHOWN).map(({ name, hitch, why }) => [
    h("a", { href: `#${new URLSearchParams({ program: name })}` }, name),
    hitch.replaceAll("_", " "),
    withButtons(why.split("\n")[0]),
  ]);
  return rows.length ? [grid(["Program", "Hitch", "Why"], rows), all.length > rows.length ? faint("There are more.") : null] : null;
}
