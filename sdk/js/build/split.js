// Takes the project's own code out of its bundle.
//
// What is left, the dependencies, is compiled into the engine's snapshot, which all of an app's programs
// share. The project's code, the script, travels as a file and is compiled when a program starts. So most
// edits leave the snapshot as it was, and with it the machine code.
//
// The two take turns in the bundle, in the order of the imports. Each part is therefore a list of runs,
// and wrap.js has them take the same turns.

import { parse } from "acorn";

/** Each program has its own copy of the script, so the largest files stay in the snapshot if it would be longer. */
const MAX_SCRIPT_BYTES = 256 << 10;

/** @typedef {[column: number, file?: number, line?: number, column?: number]} Segment */
/** @typedef {{ text: string, lines: Segment[][] }} Run Some statements, and their decoded source map. */

/**
 * `bundle` has all the text, `files` names those in its source map, and `metafile` is esbuild's. There is one more
 * shared run than there are runs of the script, and the first comes first. Where no cut is safe, the script has none.
 * @param {Run} bundle
 * @param {string[]} files
 * @param {any} metafile
 */
export function splitBundle(bundle, files, metafile) {
  const movable = movableFiles(metafile, new Set(files));
  const runs = cut(bundle, (file) => movable.has(files[file]));
  const [shared, script] = [0, 1].map((first) => runs.filter((_, place) => place % 2 === first));
  const isSafe = script.every(({ text }, place) => isBetweenStatements(shared[place].text, text));
  return isSafe ? { shared, script } : { shared: [bundle], script: [] };
}

/**
 * The script sees the shared part's variables, but not the reverse. So whatever a shared file imports is shared too.
 * @param {any} metafile
 * @param {Set<string>} mapped A file that brings a source map of its own goes by other names there, and cannot be found.
 */
function movableFiles({ inputs, outputs }, mapped) {
  const sizes = Object.entries(outputs["project.js"].inputs).map(([file, { bytesInOutput }]) => /** @type {[string, number]} */ ([file, bytesInOutput]));
  const largestFirst = sizes.filter(([, bytes]) => bytes > 0).sort(([, one], [, other]) => other - one);
  /** @type {Set<string>} */
  const shared = new Set();
  const share = (/** @type {string} */ first) => {
    for (const pending = [first]; pending.length > 0; ) {
      const file = pending.pop();
      if (!shared.has(file)) pending.push(...(inputs[file]?.imports ?? []).map((/** @type {{ path: string }} */ { path }) => path));
      shared.add(file);
    }
  };
  const rest = () => largestFirst.filter(([file]) => !shared.has(file));
  for (const [file] of largestFirst) if (file.includes("node_modules/") || !mapped.has(file)) share(file);
  while (rest().reduce((sum, [, bytes]) => sum + bytes, 0) > MAX_SCRIPT_BYTES) share(rest()[0][0]);
  return new Set(rest().map(([file]) => file));
}

/** Runs that are shared and the script's by turns, beginning and ending with a shared one. @type {(bundle: Run, isMovable: (file: number) => boolean) => Run[]} */
function cut({ text, lines }, isMovable) {
  /** @type {{ texts: string[], lines: Segment[][] }[]} */
  const runs = [{ texts: [], lines: [] }];
  text.split("\n").forEach((line, number) => {
    let [start, segments] = [0, /** @type {Segment[]} */ ([])];
    const endLine = (/** @type {number} */ end) => {
      runs.at(-1).texts.push(line.slice(start, end));
      runs.at(-1).lines.push(segments);
      [start, segments] = [end, []];
    };
    for (const segment of lines[number] ?? []) {
      if (isMovable(segment[1]) !== (runs.length % 2 === 0)) {
        endLine(segment[0]);
        runs.push({ texts: [], lines: [] });
      }
      segments.push(start === 0 ? segment : /** @type {Segment} */ (segment.with(0, segment[0] - start)));
    }
    endLine(line.length);
  });
  if (runs.length % 2 === 0) runs.push({ texts: [""], lines: [[]] });
  return runs.map(({ texts, lines }) => ({ text: texts.join("\n"), lines }));
}

/** The bundler wraps some files in functions, and a cut may be inside one. @type {(before: string, run: string) => boolean} */
function isBetweenStatements(before, run) {
  try {
    parse(run, { ecmaVersion: "latest", sourceType: "module" });
  } catch {
    return false;
  }
  return /^$|[;}]$/.test(before.trimEnd().slice(-1));
}
