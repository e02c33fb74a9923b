// Which regular expressions the engine cannot be given as they are. The build asks this too, about literals.

/** @type {(source: string, flags: string) => boolean} */
export function needsTables(source, flags) {
  const isUnicode = flags.includes("u") || flags.includes("v");
  if (isUnicode && (source.includes("\\p") || source.includes("\\P"))) return true;
  const ignoresCase = flags.includes("i") || (source.includes("(?") && /\(\?[ms]*i/.test(source));
  return ignoresCase && (isUnicode || /[^\0-\x7f]|\\u|\\x[89a-fA-F]|\\[1-9k]/.test(source));
}
