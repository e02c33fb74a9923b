// Tries the app's latest code on a copy of the program that is shown.

import { carryOut } from "./api.js";
import { byId, h, show, table, toast } from "./dom.js";

/** @typedef {{name: string, path: string, id: number}} Subject */

/** @param {Subject?} subject The card is hidden without one. @returns {void} */
export function draw(subject) {
  const [card, drawnFor] = [byId("dry-run"), JSON.stringify(subject)];
  card.hidden = !subject;
  if (card.dataset.subject !== drawnFor) byId("dry-run-findings").replaceChildren();
  card.dataset.subject = drawnFor;
}

byId("dry-run").addEventListener("submit", (event) => {
  event.preventDefault();
  tryCopy(byId("dry-run").dataset.subject).catch((error) => toast(error.message));
});

/** @param {string} drawnFor @returns {Promise<void>} */
async function tryCopy(drawnFor) {
  /** @type {Subject} */
  const { name, path, id } = JSON.parse(drawnFor);
  toast(`dry run of ${name}…`);
  const found = await (await carryOut(`${path}/dry-run?id=${id}`)).json();
  toast(`dry run of ${name}: done`);
  if (byId("dry-run").dataset.subject !== drawnFor) return;
  const refusals = Object.entries(found.refused).map(([variable, why]) => `\`${variable}\` ${why}`);
  const rows = [
    ["Verdict", found.verdict.replaceAll("_", " ")],
    ["Carried", found.carried.join(", ")],
    ["Dropped", found.dropped.join(", ")],
    ["Restarted", Object.keys(found.abandoned).join(", ")],
    ["Waits for", Object.keys(found.waiting).join(", ")],
    ...[...refusals, ...found.reasons].map((why) => ["Because", why]),
  ];
  const lists = Object.entries(found.section ?? {}).map(([key, names]) => `${key} = ${JSON.stringify(names)}`);
  show(byId("dry-run-findings"), table(rows.filter(([, text]) => text)), found.section ? h("pre", {}, ["[upgrade]", ...lists].join("\n")) : null);
}
