# An upgrade set `performance.now()` back

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** A kept time lay ahead by the program's age, so a rate limit lasted for as long.

**Cause.** Its origin was taken when the new code started.

**Fix.** The origin is the monotonic clock's own, which is the program's first start. That holds for handlers too, and for a state of 0.5.0, whose origin was no earlier.

**Tests.** The upgrade of the TypeScript template, in `languages/upgrades.rs`.

**Cost.** None.
