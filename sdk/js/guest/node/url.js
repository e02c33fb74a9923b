// `node:url`. The package's `parse` logs a warning, which Node.js spares the libraries that use it.

import url from "unenv/node/url";

const parse = (text, ...options) => (text instanceof url.Url ? text : new url.Url().parse(text, ...options));

export default { ...url, parse, URL, URLSearchParams };
