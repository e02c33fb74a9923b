# A kept dict lost the keys that were made at the start

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With `current = uuid4().hex` and `threads = {current: []}`, an upgrade deleted that entry and added the new code's random key. If the entry had changed, every upgrade was refused. 0.5.0 carried both.

**Cause.** Every key that a dict had at the start was taken for a declaration, though it may be an id, a date or a row of a file.

**Fix.** A key is declared only if the project's text spells it out, as the key of a literal or as any text outside functions. Python reads that at the hand-over, and TypeScript's build lists it. Only declared keys are added or removed, and the old code says which of its own are not.

A key that only the new code begins with, and that only a function mentions, as in `todo["pay"] = 5`, refuses by name. That function may have run at the start, or in the old code's life. To take every word of the source for a declaration would have brought such keys back from files.

**Tests.** `keys that are made at the start are data` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.

**A second fix.** The words were those of the whole project, so a row of a file passed for a declaration if any literal had its key. It could come back after its removal, or be removed. A key must now also be in the text that gives its own variable its value, or in a definition that this text uses, at any distance.
If only the new code begins with a key that only other text has, the upgrade is refused by name. If only the old code did, it stays. The tests are those whose names begin with `a key that only some other literal has`.

## What is left

Definitions are followed by their plain names, so a loader that itself has a literal with that key still makes it a declaration. A key that the start adds through a helper's parameter now refuses, where it was added.
A new key that the code computes, or reads from a file, is not added. Python parses the project's files once more in a hand-over, which has not been timed.
