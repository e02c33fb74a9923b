// Gives the two parts of a bundle (see split.js) the forms in which the guest loads them.
//
// The shared part is a generator, which yields wherever the script has a run, and which the script then resumes.

import { readFileSync } from "node:fs";

import { transformSync } from "esbuild";

import { ownStretches } from "./labels.js";
import { positionTable } from "./positions.js";
import { applyEdits, findEdits } from "./rewrite.js";
import { PREPARED } from "./snapshot.js";

/** Waiting for a run that awaits nothing would let other tasks in between two modules. */
const RESUME = `;{ const __step = __shared.next(); if ("then" in __step) await __step; }`;

/**
 * The module ./project.js. As a function, the code runs when the program starts, and not during
 * the build. A direct `eval` lets the script see its variables.
 */
export function sharedModule({ shared, files, main, usesContext }) {
  const generator = `${awaitsAtTopLevel(shared) ? "async " : ""}function* runProject() { __own = eval(__script);`;
  const start = `export async function runProject(__driftwood, require, __script) { let __own; const __shared = (${generator}`;
  const { code, positions } = rewrite(join(start, shared, ";yield;", `})(); ${RESUME} await __own(__shared); }`), files, main, usesContext);
  return `${code}\nexport const usesContext = ${usesContext}, positions = ${JSON.stringify(positions)};`;
}

export function scriptFile({ script, files, main, usesContext }) {
  const whole = join("(async function runProject(__shared) {", script, RESUME, `${RESUME} })\n//# sourceURL=script.js`);
  return JSON.stringify({ ...rewrite(whole, files, main, usesContext), main });
}

function awaitsAtTopLevel(runs) {
  try {
    transformSync(runs.map(({ text }) => text).join(";\n"), { format: "esm", supported: { "top-level-await": false }, logLevel: "silent" });
    return false;
  } catch {
    return true;
  }
}

function join(firstLine, runs, between, lastLine) {
  const lineOf = (text) => ({ text, lines: [[]] });
  const parts = [lineOf(firstLine), ...runs.flatMap((run) => [lineOf(between), run]).slice(1), lineOf(lastLine)];
  return { text: parts.map(({ text }) => text).join("\n"), lines: parts.flatMap(({ lines }) => lines) };
}

function rewrite({ text, lines }, files, main, usesContext) {
  const own = ownStretches(lines, files, text, main);
  const edits = findEdits(text, { usesContext, own, stubNames: JSON.parse(readFileSync(PREPARED.stubNames, "utf8")) });
  return { code: applyEdits(text, edits), positions: positionTable(lines, files, text, edits) };
}
