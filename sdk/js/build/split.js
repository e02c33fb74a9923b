// Cuts the project's own code off the end of its bundle.
//
// The part before the cut, with the dependencies, is compiled into the engine's snapshot, which all
// of an app's programs share. The part after it, the script, travels as a file and is compiled when
// a program starts. So most edits leave the snapshot as it was, and with it the machine code.

import { parse } from "acorn";

/** Each program has its own copy of the script, so a long one stays in the snapshot. */
const MAX_SCRIPT_LENGTH = 256 << 10;

const isOwn = (file) => !/^builtin:|node_modules\//.test(file);

/**
 * `lines` has the decoded source map of `text`, and `inputs` is from esbuild's metafile. Returns the
 * two parts, each with its `text` and `lines`. Where no cut is safe, the script is empty.
 */
export function splitBundle({ text, lines }, files, inputs) {
  const whole = { shared: { text, lines }, script: { text: "", lines: [] } };
  const cut = findCut(lines, files);
  if (!cut) return whole;
  let lineStart = 0;
  for (let line = 0; line < cut.line; line++) lineStart = text.indexOf("\n", lineStart) + 1;
  const before = lines[cut.line].filter(([column]) => column < cut.column);
  const shared = { text: text.slice(0, lineStart + cut.column), lines: [...lines.slice(0, cut.line), before] };
  // The spaces keep the columns of its first line.
  const script = { text: " ".repeat(cut.column) + text.slice(shared.text.length), lines: lines.slice(cut.line) };
  const isSafe = script.text.length <= MAX_SCRIPT_LENGTH && isBetweenStatements(shared.text, script.text);
  return isSafe && !importsAny(files.filter((file) => !cut.files.has(file)), cut.files, inputs) ? { shared, script } : whole;
}

/** The start of the last run of the project's own files, and their names. */
function findCut(lines, files) {
  const names = new Set();
  let cut;
  for (let line = lines.length - 1; line >= 0; line--) {
    for (const [column, file] of lines[line].toReversed()) {
      if (file === undefined) continue;
      if (!isOwn(files[file])) return cut;
      cut = { line, column, files: names.add(files[file]) };
    }
  }
  return cut;
}

/** The bundler wraps some files in functions, and the cut may be inside one. */
function isBetweenStatements(before, after) {
  try {
    parse(after, { ecmaVersion: "latest", sourceType: "module" });
  } catch {
    return false;
  }
  return /^$|[;}]$/.test(before.trimEnd().slice(-1));
}

/** The script sees the shared part's variables, but not the reverse, which a cycle would need. */
function importsAny(importers, targets, inputs) {
  const reached = new Set(importers.filter((file) => file !== "<stdin>"));
  for (const file of reached) for (const { path } of inputs[file]?.imports ?? []) reached.add(path);
  return [...targets].some((file) => reached.has(file));
}
