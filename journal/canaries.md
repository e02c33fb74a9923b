# Canaries

**The problem.** A release that kills one program in ten passes every probation but the unlucky ones, and a canary was a list of names. Every new program got the untried code.

**Which programs.** A program is in the share if its id times the golden ratio falls below it. A hash would give a 5% canary of 40 programs none one time in eight, and this gives 2 ± 1. It needs no record, covers programs that do not exist yet, and a larger share has all of a smaller one. A fix goes to the programs that have the bug, since the choice does not depend on the revision.

**What counts.** The rollout's record has two counters, of failures on its revision and on any other. Counting the programs that are failed now was rejected, since `retry` and `rm` would clear a canary.

**"More often than the rest".** Taken literally, that refuses about half of all sound canaries of an app that has failures of its own. So if the rest has had none, any failure is too many, and otherwise the rates must differ by two standard deviations.
In `comparison.rs`, of 1,000 canaries of 50 programs in 1,000, over 980 that kill one in ten are refused, and under 80 of those that fail as the old code does. A canary that no failure has hit yet is not refused, and with 50 programs that is one in 190 of the former.

A canary that has stopped by this rule goes on if the old code's failures catch up, since the order in which failures come is chance too. A rollout to all stays stopped, because its command has said so. It also tolerates one failure in fifty, as it begins with the programs that are awake, and those fail more than sleepers on any code.

**The app's own tables** stay those of the revision before. A canary that shortened `[lifetime]` would otherwise delete programs outside its share.
