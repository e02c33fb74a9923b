// Builds elements. Everything that a program or a node says goes in as text, never as markup.

import { carryOut } from "./api.js";

const TOAST_MS = 6000;
const SVG_TAGS = new Set(["svg", "line", "polyline", "rect", "text"]);

export const byId = (id) => document.getElementById(id);

export function h(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

// Touches only what has changed, so that a refresh breaks no click, selection or open menu.
export function show(target, ...children) {
  patch(target, h("div", {}, ...children));
}

function patch(old, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const present = old.childNodes[index];
    if (!present) old.append(child);
    else if (present.cloneNode().isEqualNode(child.cloneNode())) patch(present, child);
    else present.replaceWith(child);
  });
  while (old.childNodes.length > children.length) old.lastChild.remove();
}

export const badge = (state) => h("span", { class: `badge ${state}` }, state);
/** @param {{state: string, stopping: boolean, held: boolean, paused: boolean}} program @returns {Element[]} */
export const badges = ({ state, stopping, held, paused }) => [state, stopping && "stopping", held && "held", paused && "paused"].filter(Boolean).map(badge);
export const faint = (text) => h("span", { class: "faint" }, text);
export const table = (rows) => h("table", {}, rows.map((row) => h("tr", {}, row.map((cell) => h("td", {}, cell)))));
/** @param {string[]} header @param {unknown[][]} rows @returns {Element} */
export const grid = (header, rows) => h("table", {}, h("tr", {}, header.map((title) => h("th", {}, title))), [...table(rows).children]);
export const time = (ms) => new Date(ms).toLocaleTimeString();
export const count = (number, noun) => `${number.toLocaleString()} ${noun}${number === 1 ? "" : "s"}`;

export function size(bytes) {
  const [unit, scale] = [["GB", 1e9], ["MB", 1e6]].find(([, scale]) => bytes >= scale) ?? ["kB", 1e3];
  return `${(bytes / scale).toFixed(bytes < 10 * scale ? 1 : 0)} ${unit}`;
}

let toastTimer;

export function toast(text) {
  byId("toast").textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (byId("toast").textContent = ""), TOAST_MS);
}

export async function command(what, path, body) {
  toast(`${what}…`);
  await carryOut(path, body).then(() => toast(`${what}: done`), (error) => toast(error.message));
}
