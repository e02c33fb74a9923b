# One long turn made an idle executor refuse

**Found by** an independent review of [admission](../admitting-turns.md).

**How it showed.** After one turn had computed for 5 s, an idle executor refused 123 to 131 of a burst of 150 turns that only waited for a model.

**Cause.** A new turn is charged what its app's last turns used, and that was their CPU time over their duration. One long computation outweighed hundreds of short turns, so each silent turn was charged a whole core for a second.

**Fix.** Each turn counts the same in that average. In the state machine's test, none of the 150 still waits after 3.75 s, where 126 did. It was not run again on real processes.

**Not kept.** The guess could also fade whenever it has filled cores that are measured idle. That was tried in the state machine, where the last of 150 turns began after 2.35 s when 16 long ones had gone before. It needs two more thresholds, so it waits for a case that the simple fix misses.

**Test.** `one_long_computation_does_not_make_an_idle_executor_keep_cheap_turns_waiting`.
