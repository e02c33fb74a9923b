// The table with which guest/stack.js turns a place in the bundle into a file and a line.
//
// It is a source map with only the segments at which the file or the line changes, cut into pages
// so that a program decodes no more than it needs.

import { encode } from "@jridgewell/sourcemap-codec";

const PAGE_LINES = 32;

/** `mappings` are decoded and describe `source`, and the table describes `source` after `edits`. */
export function positionTable(mappings, allFiles, source, edits) {
  let [lineStart, nextEdit] = [0, 0];
  const files = {};
  const lines = mappings.map((segments) => {
    while (edits[nextEdit]?.at < lineStart) nextEdit++;
    const kept = [];
    let shift = 0;
    for (const [column, file, line] of segments) {
      for (; edits[nextEdit]?.at < lineStart + column; nextEdit++) shift += edits[nextEdit].text.length - edits[nextEdit].removed;
      if (file !== undefined && (kept.at(-1)?.[1] !== file || kept.at(-1)[2] !== line)) kept.push([column + shift, file, line, 0]);
    }
    for (const [, file] of kept) files[file] = allFiles[file];
    lineStart = source.indexOf("\n", lineStart) + 1;
    return kept;
  });
  const page = (_, index) => encode(lines.slice(index * PAGE_LINES, (index + 1) * PAGE_LINES));
  return { files, pageLines: PAGE_LINES, pages: Array.from({ length: Math.ceil(lines.length / PAGE_LINES) }, page) };
}
