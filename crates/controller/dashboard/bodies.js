// Shows what was said in a turn. It is always text, and the exact bytes are one click away.

import { faint, h, size } from "./dom.js";
import { spoken } from "./streamed.js";

/** @import { Text } from "./views.js" */

/** A browser takes seconds to lay out megabytes. */
const CHARACTERS_MAX = 200_000;

/** @param {string} text @returns {Element} */
function verbatim(text) {
  if (text.length <= CHARACTERS_MAX) return h("pre", {}, text);
  const left = faint(`\n[${(text.length - CHARACTERS_MAX).toLocaleString()} characters are left out here. \`driftwood trace\` prints them.]\n`);
  return h("pre", {}, text.slice(0, CHARACTERS_MAX / 2), left, text.slice(-CHARACTERS_MAX / 2));
}

/** @param {string} title @param {string} text @returns {Element} */
const folded = (title, text) => h("details", {}, h("summary", {}, title), verbatim(text));

/**
 * Indents JSON without parsing its values, which would round large numbers and drop repeated keys.
 * @param {string} text @returns {string?}
 */
function indented(text) {
  if (!/^\s*[[{]/.test(text)) return null;
  try {
    JSON.parse(text);
  } catch {
    return null;
  }
  let depth = 0;
  const line = () => `\n${"  ".repeat(Math.min(depth, 20))}`;
  return text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|\[\s*\]|\{\s*\}|[[\]{},:]|\s+/g, (token) => {
    if (token === "{" || token === "[") return (depth++, token + line());
    if (token === "}" || token === "]") return (depth--, line() + token);
    return token === "," ? token + line() : token === ":" ? ": " : token.trim();
  });
}

/** @param {Text} content @param {Text} [head] @returns {Element} */
export function body(content, head) {
  const headers = typeof head === "string" && head ? folded(head.split(/\r?\n/)[0], head.trimEnd()) : null;
  return h("div", { class: "body" }, headers, readable(content));
}

/** @param {Text} content @returns {Element[]} */
function readable(content) {
  if (typeof content !== "string") return [folded(`${size(atob(content.base64).length)} that are not text, in Base64`, content.base64)];
  if (content === "") return [faint("No body.")];
  const pieces = spoken(content).map(({ kind, text }) => h("div", { class: `spoken ${kind}` }, verbatim(text)));
  if (pieces.length > 0) return [...pieces, folded("The events as they were sent", content)];
  const json = indented(content);
  return json && json !== content ? [verbatim(json), folded("As it was sent", content)] : [verbatim(content)];
}
