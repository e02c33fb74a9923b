# A large table with a removed key could not be upgraded

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** A kept dict began with 6,000 keys, and the program removed one. Every upgrade was refused.

**Cause.** Beyond 5,000 members nothing is noted at the start, so the missing key might have been a new one.

**Fix.** [Only keys that the text spells out can be new](a-kept-dict-lost-the-keys-of-its-start.md). If the removed key is one of those, the upgrade is still refused by name.

**Tests.** `a large table is carried without its removed key` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.
