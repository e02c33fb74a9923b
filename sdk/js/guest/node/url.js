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

/** The package's own only encode, and do not fold case or normalize first. */
const domainToASCII = (domain) => (URL.canParse(`ws://${domain}`) ? new URL(`ws://${domain}`).hostname : "");
const domainToUnicode = (domain) => url.domainToUnicode(domainToASCII(domain));

export default { ...url, domainToASCII, domainToUnicode, format, pathToFileURL, URL, URLSearchParams };
