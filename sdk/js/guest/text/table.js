// Facts about characters, kept as text. An app's programs share that, and each parses only the pages that it uses.

export const PAGE_SIZE = 64;
const MAX_PARSED_PAGES = 512;

/**
 * Takes what `table` in build/unicode.js makes, while the snapshot is being taken. A character with no entry has 0.
 * @param {string} text
 * @returns {(character: string) => any}
 */
export function openTable(text) {
  const lines = [...text.matchAll(/^(\d+) /gm)];
  const starts = new Uint32Array(Math.max(...lines.map(([, number]) => Number(number))) + 1);
  for (const { 0: heading, 1: number, index } of lines) starts[Number(number)] = index + heading.length;
  return reader(text, starts);
}

/** @type {(text: string, starts: Uint32Array) => (character: string) => any} */
function reader(text, starts) {
  /** @type {Map<number, unknown[]>} */
  const parsed = new Map();
  return (character) => {
    const code = character.codePointAt(0);
    const number = Math.floor(code / PAGE_SIZE);
    const start = starts[number];
    if (!start) return 0;
    let page = parsed.get(number);
    if (!page) {
      if (parsed.size >= MAX_PARSED_PAGES) parsed.clear();
      parsed.set(number, (page = parsePage(text.slice(start, text.indexOf("\n", start)))));
    }
    return page[code % PAGE_SIZE] ?? 0;
  };
}

/** @param {string} json @returns {unknown[]} */
function parsePage(json) {
  let last = 0;
  return JSON.parse(json).map((/** @type {unknown} */ value) => (value && typeof value === "number" ? (last += value) : value));
}

/** The JSON that some tables have as their first line. @param {string} text */
export const headingOf = (text) => JSON.parse(text.slice(0, text.indexOf("\n")));
