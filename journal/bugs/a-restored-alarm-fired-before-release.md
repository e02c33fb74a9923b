# A restored program's alarm fired before `release`

**Found by** an independent review.

**How it showed.** A program from a backup was rewound with `--paused` and then upgraded. Its alarm fired, though its effects stayed held.

**Cause.** "Restored" was one value of the program's hold. The rewind overwrote it with "paused", and the upgrade turned that into "held", which does not hold alarms.

**Fix.** None yet.
