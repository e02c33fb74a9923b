# An upgrade left out new keys and fields

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** New code added `spent: 0` to a kept object, or declared it in a class and set it in the constructor. It was missing after the upgrade, and the budget was NaN. The objects of a library that had gained a field lacked it. A rollback refused a field that the release had added, though it still had its default.

**Cause.** Filling deleted every key that the old code lacked, a declaration overwrote what the constructor had said of a field, and only the project's classes were checked.

**Fix.** The old code says which keys it began with, so a new one is told from one that the program has removed. Classes of libraries are read as the project's are. A key or field that is gone is left behind if it still has its first value, and otherwise refuses.

**Tests.** The same as for [matching by name](an-upgrade-matched-by-value-and-position.md), and `a rollback leaves behind a new field only while it has its first value`.

**Cost.** A hand-over in Python reads the source of each library's class that it meets, except for pydantic's bases.
