// The page that the dashboard opens on: the apps, and one page of a searchable table of programs.

import { badges, byId, faint, grid, h, show, size } from "./dom.js";
import { know } from "./facts.js";
import { present } from "./present.js";
import * as releases from "./releases.js";

/** @import { Fact } from "./facts.js" */
/** @typedef {{cpu_millicores: number, memory_bytes: number, storage_bytes: number}} Usage */
/** @typedef {{name: string, programs: Record<string, number>, usage: Usage} & import("./releases.js").Released} App */
/** @typedef {{name: string, app: string, revision: number?, state: string, stopping: boolean, held: boolean, paused: boolean, executor: string?, labels: Record<string, string>, usage: Usage}} Program */

const PAGE = 50;
const USAGE = ["Cores", "Memory", "Storage"];

const form = /** @type {HTMLFormElement} */ (byId("filter"));
const fields = [...form.querySelectorAll("input"), ...form.querySelectorAll("select")];

form.addEventListener("submit", (event) => event.preventDefault());
form.addEventListener("input", () => {
  location.replace(link(Object.fromEntries(fields.map((it) => [it.name, it.value]))));
});

/** @param {Record<string, string>} filter @returns {string} */
function link(filter) {
  return `#${new URLSearchParams(Object.entries(filter).filter(([, value]) => value))}`;
}

/** @param {URLSearchParams} address @returns {void} */
export function draw(address) {
  /** @type {Fact<App[]>} */
  const apps = know("apps");
  present(byId("apps"), apps, (all) => (all.length ? grid(["App", ...USAGE, "Programs", "By revision"], all.map(appRow)) : faint("None has been deployed.")));
  releases.draw(address.get("app"), apps);
  const names = new Set([...(apps.value ?? []).map((it) => it.name), ...address.getAll("app")]);
  show(byId("app"), h("option", { value: "" }, "Any app"), [...names].map((name) => h("option", { value: name }, name)));
  for (const field of fields) {
    if (field !== document.activeElement) field.value = address.get(field.name) ?? "";
  }

  /** @type {Fact<Program[]>} */
  const found = know(`programs?${query(address)}`, { isSearch: true });
  const header = ["Name", "App", "Revision", "State", "Executor", ...USAGE, "Labels"];
  present(byId("listing"), found, (all) => (all.length ? grid(header, all.slice(0, PAGE).map(programRow)) : faint("No program matches.")));
  const [filter, programs] = [Object.fromEntries(address), found.value ?? []];
  show(
    byId("pages"),
    filter.after ? h("a", { href: link({ ...filter, after: "" }) }, "First page") : null,
    programs.length > PAGE ? h("a", { href: link({ ...filter, after: programs[PAGE - 1].name }) }, "Next page") : null,
  );
}

/** Words with `=` in the search are labels. @param {URLSearchParams} address @returns {URLSearchParams} */
function query(address) {
  const words = (address.get("search") ?? "").split(" ");
  const parts = [
    ...["app", "state", "after"].map((name) => [name, address.get(name)]),
    ...words.filter((word) => word.includes("=")).map((word) => ["label", word]),
    ["search", words.filter((word) => !word.includes("=")).join(" ").trim()],
  ];
  return new URLSearchParams([...parts.filter(([, value]) => value), ["limit", `${PAGE + 1}`], ["urls", "false"], ["usage", "true"]]);
}

/** @param {Usage} usage @returns {string[]} */
function figures({ cpu_millicores, memory_bytes, storage_bytes }) {
  return [(cpu_millicores / 1000).toFixed(2), size(memory_bytes), size(storage_bytes)];
}

/** @param {App} app @returns {unknown[]} */
function appRow({ name: app, programs, usage, ...rest }) {
  const states = Object.entries(programs).map(([state, number]) =>
    h("a", { class: `badge ${state}`, href: link({ app, state }) }, `${number.toLocaleString()} ${state}`),
  );
  return [h("a", { href: link({ app }) }, app), ...figures(usage), states, releases.summary({ name: app, ...rest })];
}

/** @param {Program} program @returns {unknown[]} */
function programRow(program) {
  const { name, app, revision, executor, labels, usage } = program;
  const text = Object.entries(labels).map((label) => label.join("=")).join("  ");
  return [h("a", { class: "name", href: link({ program: name }), title: name }, name), app, revision?.toString(), badges(program), executor, ...figures(usage), text];
}
