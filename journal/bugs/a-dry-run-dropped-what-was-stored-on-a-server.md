# A dry run proposed to drop a server that held the conversation

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With `server.history = []`, the dry run proposed `drop = ["server"]`, and that section emptied the history.

**Cause.** A server counted as holding no state, whatever had been stored on it.

**Fix.** Such an object holds state if it has an attribute that the project's text assigns, and that is no setting of its class. Python's dry run leaves the server to the author, who can keep `server.history` and drop `server`. TypeScript's proposes the part, if it can read the server.

**Tests.** `a dry run does not drop what is stored on a server` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.

**A second fix.** That missed `setattr`, `vars(…)`, `Object.assign`, a computed name, and in TypeScript a boolean and anything on a model's client. The text is now searched for those too. In TypeScript a server or a client also holds state if it has gained a property since the start. A client's own `messages` is told from stored data by being an instance of a class.
The tests are those whose names end in `given data in any other way`.

## What is left

A name that the text does not show is missed in TypeScript if it is stored before the start, and in Python unless the object is a top-level variable there. So is an instance of a class on a model's client in TypeScript.
