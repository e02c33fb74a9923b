# The copy at the start ended two kinds of program

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** With no upgrade, a Python program with a `bytearray` of 100 MiB ran out of memory. In TypeScript the getters of a frozen constant ran at the start, and one of them exited.

**Cause.** A `bytearray` was copied whole, as one member. The test for a constant read an object's values.

**Fix.** A `bytearray` counts by its length against the limit of 5,000 members, so a larger one must be in `keep` or `drop`. The test reads descriptors, and takes a getter for something that may change.

**Tests.** `the start does not copy a large buffer` in `languages/python/carrying.py`, and `the start runs no getter` in `languages/typescript/carrying.mjs`.
