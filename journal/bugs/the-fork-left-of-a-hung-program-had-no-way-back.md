# The fork that a rewind left of a hung program had no way back

**Found by** [an independent review](../review-of-going-back.md).

**How it showed.** `fork` and `rewind` of `NAME-left-N` said that the moment before its last turn was not kept. After a rewind that had gone too far, the finished turns in between were out of reach.

**Cause.** The fork got only the latest lineage, which began in the middle of the loop.

**Fix.** A fork that cannot run also gets the lineage with the start of its last turn, as its refuge. So a history may name two parents, and all that keeps a parent's layers, logs and segments now goes by `History::parents`. `trace` reads both.
With `[history]`, `fork --before` also leads to any turn that a rewind has left behind.

Starting the fork before its last turn would have been simpler. But the default rewind leaves only that turn behind, so nothing of the failure would have been kept.

**Test.** `a_hung_program_is_rewound_with_every_finished_turn_and_its_waiting_user_gets_an_error` removes the original, and then traces, forks and rewinds what was left.

**Cost.** One more checkpoint is kept until that fork is removed. If it is retried, that goes after two checkpoints.
