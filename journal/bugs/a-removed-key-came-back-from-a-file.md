# A removed key came back from a file

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** A kept dict was loaded from the workspace at the start. The program added a key, saved, and removed it. After an upgrade the key was there again, with no error.

**Cause.** The new code starts on today's file, so the key looked like one that the edit had added.

**Fix.** [Only keys that the text spells out are added](a-kept-dict-lost-the-keys-of-its-start.md), and that entry says what is left.

**Tests.** `a removed key does not come back from a file` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.
