// Polls the API and shows the page that the address names: `#cluster`, `#program=NAME`, or else a search for programs.

import { get, signIn } from "./api.js";
import { plot } from "./charts.js";
import { byId, count, h, show } from "./dom.js";
import * as overview from "./overview.js";
import * as program from "./program.js";
import * as programs from "./programs.js";

const POLL_MS = 1000;
// A search through a million programs is work for the leader, so a slow refresh is followed by a longer rest.
const [REST_FACTOR, REST_MS_MAX] = [5, 15_000];

const address = () => new URLSearchParams(location.hash.slice(1));

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
});

function turnTo(page) {
  for (const id of ["sign-in", "programs", "overview", "program"]) byId(id).hidden = id !== page;
}

async function refresh() {
  // A fragment is never sent to a server, and this one should not stay in the history either.
  if (address().has("token")) {
    signIn(address().get("token"));
    history.replaceState(null, "", location.pathname);
  }
  const status = await get("status");
  if (!status.leader) return status.problem_details;
  const nodes = await get("nodes");
  const states = Object.entries(status.programs).map(([state, number]) => `${number.toLocaleString()} ${state}`);
  const serving = [count(status.executors_up, "executor"), count(status.anchors_up, "anchor")];
  show(byId("summary"), [...states, ...serving, `led by ${status.leader}`].join(" · "));
  plot(nodes);

  const name = address().get("program");
  const page = name ? "program" : address().has("cluster") ? "overview" : "programs";
  await (name ? program.refresh(nodes, name) : page === "overview" ? overview.refresh(nodes) : programs.refresh(address()));
  turnTo(page);
  return status.problem_details;
}

function complain(error) {
  if (error.kind === "unauthorized") {
    turnTo("sign-in");
    return sessionStorage.getItem("token") ? ["The token is wrong. Run `driftwood dashboard` for a new link."] : [];
  }
  return [error.kind ? error.message : `The controller does not answer: ${error.message}`];
}

for (;;) {
  const [began, hash] = [performance.now(), location.hash];
  const problems = await refresh().catch((error) => complain(error).map((text) => ({ severity: "critical", text })));
  show(byId("problems"), problems.map(({ severity, text }) => h("p", { class: severity }, text)));
  if (hash !== location.hash) continue;
  await new Promise((resolve) => {
    onhashchange = resolve;
    setTimeout(resolve, POLL_MS + Math.min(REST_FACTOR * (performance.now() - began), REST_MS_MAX));
  });
}
