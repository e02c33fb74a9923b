// Gets the token: from the link, from the form, or from another tab of this controller.

import { setToken, token } from "./api.js";
import { byId } from "./dom.js";
import { forgetAll, redraw } from "./facts.js";

// `localStorage` would keep the token on the disk, for whoever serves this address later.
const tabs = new BroadcastChannel("token");
const form = /** @type {HTMLFormElement} */ (byId("sign-in"));

/** @param {string} text @returns {void} */
function signIn(text) {
  setToken(text);
  forgetAll();
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(form.querySelector("input").value);
  form.reset();
  redraw();
});

// An empty message asks for the token.
tabs.addEventListener("message", ({ data }) => {
  if (!data && token()) tabs.postMessage(token());
  if (data && !token()) {
    signIn(data);
    redraw();
  }
});
if (!token()) tabs.postMessage("");

/** A fragment is never sent to a server, and this one should not stay in the history either. @returns {void} */
export function takeTokenFromAddress() {
  const address = new URLSearchParams(location.hash.slice(1));
  if (!address.has("token")) return;
  signIn(address.get("token"));
  address.delete("token");
  history.replaceState(null, "", address.size ? `#${address}` : location.pathname);
}
