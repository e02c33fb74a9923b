// The page that the dashboard opens on: the apps, and one page of a searchable table of programs.

import { get } from "./api.js";
import { badge, byId, faint, h, show, size } from "./dom.js";

/** @typedef {{cpu_millicores: number, memory_bytes: number, storage_bytes: number}} Usage */
/** @typedef {{name: string, programs: Record<string, number>, usage: Usage}} App */
/** @typedef {{name: string, app: string, state: string, executor: string?, labels: Record<string, string>, usage: Usage}} Program */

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

/** @param {URLSearchParams} address @returns {Promise<void>} */
export async function refresh(address) {
  const [apps, programs] = /** @type {[App[], Program[]]} */ (await Promise.all([get("apps"), get(`programs?${query(address)}`)]));
  show(byId("apps"), apps.length ? grid(["App", ...USAGE, "Programs"], apps.map(appRow)) : faint("None has been deployed."));
  show(byId("app"), h("option", { value: "" }, "Any app"), apps.map(({ name }) => h("option", { value: name }, name)));
  for (const field of fields) {
    if (field !== document.activeElement) field.value = address.get(field.name) ?? "";
  }

  const header = ["Name", "App", "State", "Executor", ...USAGE, "Labels"];
  show(byId("listing"), programs.length ? grid(header, programs.slice(0, PAGE).map(programRow)) : faint("No program matches."));
  const filter = Object.fromEntries(address);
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

/** @param {string[]} header @param {unknown[][]} rows @returns {Element} */
function grid(header, rows) {
  const titles = h("tr", {}, header.map((title) => h("th", {}, title)));
  return h("table", {}, titles, rows.map((row) => h("tr", {}, row.map((cell) => h("td", {}, cell)))));
}

/** @param {Usage} usage @returns {string[]} */
function figures({ cpu_millicores, memory_bytes, storage_bytes }) {
  return [(cpu_millicores / 1000).toFixed(2), size(memory_bytes), size(storage_bytes)];
}

/** @param {App} app @returns {unknown[]} */
function appRow({ name: app, programs, usage }) {
  const states = Object.entries(programs).map(([state, number]) =>
    h("a", { class: `badge ${state}`, href: link({ app, state }) }, `${number.toLocaleString()} ${state}`),
  );
  return [h("a", { href: link({ app }) }, app), ...figures(usage), states];
}

/** @param {Program} program @returns {unknown[]} */
function programRow({ name, app, state, executor, labels, usage }) {
  const text = Object.entries(labels).map((label) => label.join("=")).join("  ");
  return [h("a", { href: link({ program: name }) }, name), app, badge(state), executor, ...figures(usage), text];
}
