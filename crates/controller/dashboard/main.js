// Polls the API and shows the page that the address names: `#` or `#program=NAME`.

import { get, signIn } from "./api.js";
import { plot } from "./charts.js";
import { byId, count, h, show } from "./dom.js";
import * as overview from "./overview.js";
import * as program from "./program.js";

const POLL_MS = 1000;

const address = () => new URLSearchParams(location.hash.slice(1));

byId("search").addEventListener("change", ({ target }) => {
  location.hash = target.value && `program=${encodeURIComponent(target.value)}`;
});
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target.elements.token.value);
});

function turnTo(page) {
  for (const id of ["sign-in", "overview", "program"]) byId(id).hidden = id !== page;
}

async function refresh() {
  // A fragment is never sent to a server, and this one should not stay in the history either.
  if (address().has("token")) {
    signIn(address().get("token"));
    history.replaceState(null, "", location.pathname);
  }
  const status = await get("status");
  if (!status.leader) return status.problems;
  const nodes = await get("nodes");
  const programs = Object.entries(status.programs).map(([state, number]) => `${number.toLocaleString()} ${state}`);
  const serving = [count(status.executors_up, "executor"), count(status.anchors_up, "anchor")];
  show(byId("summary"), [...programs, ...serving, `led by ${status.leader}`].join(" · "));
  plot(nodes);

  const name = address().get("program");
  await (name ? program.refresh(nodes, name) : overview.refresh(nodes));
  turnTo(name ? "program" : "overview");
  return status.problems;
}

function complain(error) {
  if (error.kind === "unauthorized") {
    turnTo("sign-in");
    return sessionStorage.getItem("token") ? ["The token is wrong. Run `driftwood dashboard` for a new link."] : [];
  }
  return [error.kind ? error.message : `The controller does not answer: ${error.message}`];
}

for (;;) {
  const problems = await refresh().catch(complain);
  show(byId("problems"), problems.map((problem) => h("p", {}, problem)));
  await new Promise((resolve) => {
    onhashchange = resolve;
    setTimeout(resolve, POLL_MS);
  });
}
