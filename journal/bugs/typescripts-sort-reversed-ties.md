# TypeScript's `sort` reversed ties

**Found by** an independent review.

**How it showed.** `sort((a, b) => a.at < b.at ? -1 : 1)` keeps equal times in order in Node.js, and reversed them here. `sort((a, b) => a < b ? -1 : 0)` did nothing.

**Cause.** V8 asks only whether `compare(later, earlier)` is below 0, and SpiderMonkey whether `compare(earlier, later)` is above. ECMAScript allows both for such comparators.

**Fix.** `sort` and `toSorted` turn the comparator round. V8's own algorithm is not needed: once the question is the same, any stable sort gives the same order for a comparator that answers it consistently. A random comparator still shuffles otherwise.

**Tests.** The probe "ties are sorted" compares seven comparators at four lengths with Node.js.

**Cost.** One more call for each comparison, which was not measured. `(a, b) => a - b` on a long array is left as it is, since the engine runs that without any call. A program needs a new build.
