# A slow machine kept turns waiting for 27 s

**It is open,** and has no test. It showed once, in [the full load with histories](../the-full-load-with-histories.md), and is 3 s short of a broken promise.

**How it showed.** From 173 s, a machine with two executors lost up to 59% of its time to its host. They were suspected 13 times, and never evicted. They gave programs away until the run ended, 40 s later. Turns there waited for 17.3, 19.5 and 26.9 s. The longest began as the leader was lost with a rack.

**The cause** was not traced. Moves leave an executor a few at a time, and each needs work of the machine that is short of time. [The rule that evicts a slow executor](moves-for-load-kept-slow-executors-from-being-evicted.md) did not fire, and a new leader begins its count of pauses again.
[The same wait](an-executor-that-moves-had-filled-could-give-nothing.md) showed in the run before, for another reason.

**What to try.** Judge an executor by how long its oldest turn has waited, which it reports, and move the programs with waiting turns first.
