// Draws the page that the address names: `#cluster`, `#program=NAME` with or without `&turn=N`, or else a search for programs.

import { token } from "./api.js";
import { plot } from "./charts.js";
import { byId, count, h, show } from "./dom.js";
import { keepDrawing, know, redraw } from "./facts.js";
import * as overview from "./overview.js";
import { duration } from "./present.js";
import * as program from "./program.js";
import * as programs from "./programs.js";
import { takeTokenFromAddress } from "./sign-in.js";

/** @import { Fact } from "./facts.js" */
/** @import { Node, Status } from "./views.js" */

addEventListener("hashchange", redraw);
keepDrawing(draw);

/** @returns {void} */
function draw() {
  takeTokenFromAddress();
  const address = new URLSearchParams(location.hash.slice(1));
  /** @type {Fact<Status>} */
  const status = know("status");
  const name = address.get("program");
  const page = status.refusal === "unauthorized" ? "sign-in" : name ? "program" : address.has("cluster") ? "overview" : "programs";
  for (const id of ["sign-in", "programs", "overview", "program"]) byId(id).hidden = id !== page;
  show(byId("summary"), summary(status));
  if (page === "sign-in") return show(byId("problems"), token() ? problem("critical", whyRefused(status)) : null);

  /** @type {Fact<Node[]>} */
  const nodes = know("nodes");
  show(byId("problems"), problems(status, nodes.value ?? []));
  if (nodes.value) plot(nodes.value);
  if (page === "program") program.draw(name, address, nodes);
  if (page === "overview") overview.draw(address, status, nodes);
  if (page === "programs") programs.draw(address);
}

/** @param {Fact<Status>} status @returns {string} */
function summary({ value, isOld }) {
  if (isOld || !value?.leader) return "";
  const states = Object.entries(value.programs).map(([state, number]) => `${number.toLocaleString()} ${state}`);
  return [...states, count(value.executors_up, "executor"), count(value.anchors_up, "anchor"), `led by ${value.leader}`].join(" · ");
}

/** @param {string} severity @param {...unknown} content @returns {Element} */
function problem(severity, ...content) {
  return h("p", { class: severity }, ...content);
}

/** @param {Fact<Status>} status @returns {string} */
function whyRefused({ error }) {
  const why = error.message.split("\n")[0];
  return `${why[0].toUpperCase()}${why.slice(1)}. Run \`driftwood dashboard\` for a new link.`;
}

/** @param {Fact<Status>} status @param {Node[]} nodes @returns {Element[]} */
function problems(status, nodes) {
  const told = status.value?.problem_details ?? [];
  if (!status.isOld) return told.map(({ severity, text }) => problem(severity, text));
  const since = status.value ? ` What it last said is ${duration(status.ageMs)} old.` : "";
  const why = status.refusal ? status.error.message : "The controller does not answer.";
  // The token stays here: a local cluster's is good for this controller alone.
  const others = nodes.filter(({ api_url }) => /^https?:\/\//.test(api_url ?? "") && api_url !== location.origin);
  const links = others.flatMap(({ name, api_url }) => [" ", h("a", { href: `${api_url}/${location.hash}` }, `Try ${name}.`)]);
  return [problem("critical", why, since, links), ...told.map(({ text }) => problem("past", `Before that: ${text}`))];
}
