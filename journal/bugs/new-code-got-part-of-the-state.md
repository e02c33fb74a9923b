# New code that answered early got only part of the state

**How it showed.** A handler that sent its head and then read the body kept 524,193 of 3,000,000 bytes, and the upgrade was committed.

**Cause.** The host took a 2xx head for the end of the call, and hung up cleanly with the rest unsent.

**Fix.** It goes on sending, and accepts once all has been sent and read and the answer is whole. To close before that refuses the upgrade.
Nearby, old code that trickled its state was timed out only if it was caught running. Its ten seconds now count whether it runs or waits.

**Tests.** `new_code_that_answers_early_gets_all_of_the_state_or_does_not_take_over` and `old_code_that_trickles_its_state_does_not_hold_up_its_users_for_ever`.

**Cost.** New code that means to ignore a large state must still read it.
