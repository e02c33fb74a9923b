// `node:url`.

import url from "unenv/node/url";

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

export default { ...url, format, pathToFileURL, URL, URLSearchParams };
