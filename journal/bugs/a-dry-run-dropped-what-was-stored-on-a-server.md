# A dry run proposed to drop a server that held the conversation

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With `server.history = []`, the dry run proposed `drop = ["server"]`, and that section emptied the history.

**Cause.** A server counted as holding no state, whatever had been stored on it.

**Fix.** Such an object holds state if it has an attribute that the project's text assigns, and that is no setting of its class. Python's dry run leaves the server to the author, who can keep `server.history` and drop `server`. TypeScript's proposes the part, if it can read the server.

**Tests.** `a dry run does not drop what is stored on a server` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.

## What is left

What is stored by `setattr` or `Object.assign` is not seen, nor in TypeScript a boolean, or anything on a model's client.
