// `node:url`. The package's `parse` logs a warning, which Node.js spares the libraries that use it.

import url from "unenv/node/url";

const parse = (text, ...options) => (text instanceof url.Url ? text : new url.Url().parse(text, ...options));

/** A URL's parser would trim the spaces at its end. */
function pathToFileURL(path, ...options) {
  if (!String(path).endsWith(" ")) return url.pathToFileURL(path, ...options);
  return new URL(url.pathToFileURL(`${path}_`, ...options).href.slice(0, -1));
}

/** The package leaves a host in ASCII if it is asked for Unicode, and drops the credentials. */
function format(target, options) {
  if (!options?.unicode || !(target instanceof URL)) return url.format(target, options);
  const text = url.format(target, { ...options, unicode: false });
  const { toUnicode } = __driftwood.require("punycode");
  return text.replace(/(?<=^[^/]*\/\/(?:[^/@]*@)?)[^/@:]+(?=(:\d+)?(\/|$))/, toUnicode);
}

export default { ...url, format, parse, pathToFileURL, URL, URLSearchParams };
