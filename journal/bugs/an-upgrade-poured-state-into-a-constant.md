# An upgrade poured state into a constant

2027-01-10. Found while designing [the two rules](../state-is-what-has-changed.md), by reading.

**How it showed.** With `now = IDLE` at the start and `now = BUSY` later, the upgrade filled the new code's `IDLE` with the contents of `BUSY`. A carried reference to a sentinel was no longer that sentinel.

**Cause.** Whatever the new code had in a kept place was filled, whoever else held it.

**Fix.** The old code says where the program has put another object, and whether the first one had other holders. Then the carried one takes the place. A reference to a constant is pointed at the new code's, unless its values have been edited.

**Tests.** `a constant is never overwritten` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`, and the seeded tests.

**Cost.** An edit to the keys of a constant that a kept variable holds is refused until that constant is in `drop`.
