// Gives the two parts of a bundle (see split.js) the forms in which the guest loads them.

import { readFileSync } from "node:fs";

import { ownStretches } from "./labels.js";
import { positionTable } from "./positions.js";
import { applyEdits, findEdits } from "./rewrite.js";
import { PREPARED } from "./snapshot.js";

/**
 * The module ./project.js. As a function, the code runs when the program starts, and not during
 * the build. A direct `eval` lets the script see its variables.
 */
export function sharedModule({ shared, files, main, usesContext }) {
  const start = "export async function runProject(__driftwood, require, __script) {";
  const { code, positions } = rewrite(start, shared, "await eval(__script)(); }", files, main, usesContext);
  return `${code}\nexport const usesContext = ${usesContext}, positions = ${JSON.stringify(positions)};`;
}

export function scriptFile({ script, files, main, usesContext }) {
  return JSON.stringify(rewrite("(async function runProject() {", script, "})\n//# sourceURL=script.js", files, main, usesContext));
}

function rewrite(firstLine, { text, lines }, lastLine, files, main, usesContext) {
  const source = `${firstLine}\n${text}\n${lastLine}`;
  const own = ownStretches([[], ...lines], files, source, main);
  const edits = findEdits(source, { usesContext, own, stubNames: JSON.parse(readFileSync(PREPARED.stubNames, "utf8")) });
  return { code: applyEdits(source, edits), positions: positionTable([[], ...lines], files, source, edits) };
}
