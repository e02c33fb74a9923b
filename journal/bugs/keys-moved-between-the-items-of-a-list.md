# Keys moved from one item of a kept list to another

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** A list began with two users, of whom one had the key `admin`. If the new code began with them in the other order, by an edit or from a file, the other user got that key.

**Cause.** Items were paired by position, and keys were then added and removed to fit.

**Fix.** In a list of several items, two count as the same only if they share a scalar that has not changed since the start, and agree in all such. Otherwise a difference in their keys refuses by name. To carry items as they are would have left out keys that an edit adds, which the seeded tests forbid.

**Tests.** `no key moves to another item` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`.

**A second fix.** Items that agreed in all the scalars that they shared, such as a role, still swapped their other keys. One of those scalars must now be the item's alone (`no key moves between items that have the same scalars`).

## What is left

0.5.0 carried these lists, and now they are refused until the new code begins with the old order. So is an edit of the keys of items that no one scalar tells apart.
