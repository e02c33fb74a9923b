# A rollback ran the fatal code again

2027-01-10. Found by an independent review.

**How it showed.** A release had killed a program. If its user kept trying, `rollback --keep-state` ended with "it fails again before it can give its state". Alarms that had come due meanwhile fired into the fatal code and were lost.
After six such rollbacks every rewind, rollback and fork of the program was refused, for good.

**Cause.** The rollback rewound the program and put it live, and only then ordered the hand-over. It was paused only if a timer had killed it, and a pause keeps no user out anyway.
Each of three tries added a generation to its lineage, and at 16 the leader refused before it had looked at which moment was wanted.

**Fix.** The rewound program has the hold `HandingBack`. It is paused, and its worker leaves users' frames unacknowledged, so their anchors give them to the next code. The worker now hears of its hold before it attaches, since frames come before it goes live.
If no rollback is going to take its state, the leader fails it again. The limit on generations refuses only a moment that would add one, and never a rollback. See [the design](../which-code-a-program-should-run.md).

**Tests.** `code_that_a_rollback_removes_gets_neither_a_due_alarm_nor_a_user_who_keeps_trying` with real processes, and the first four in `controller/src/cluster/tests/rollback_steps.rs`.

**Cost.** The failed code is always asked as a paused program is, so a function of its that was waiting is abandoned, and a handler that answers 503 for ten seconds ends the try. Before, such a program went on running the bad code.
