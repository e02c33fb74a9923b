# An outage of the journal used up an exited program's wait for its users

**Who found it.** It was noted when [that wait was built](../how-a-program-ends.md), and an independent review listed it.

**How it showed.** By reading: a program exits with output that a resuming user has yet to confirm, and the journal is out for longer than the window. The gate keeps that output, the host takes its user for idle, and stops taking it back.

**Cause.** The worker counted the window from when it made the output, and does not see the gate.

**Fix.** After each change in what users are owed, the host asks to be told of the sync, as a strict guest does, and counts from then. One question is open at a time. An outage that begins later keeps nothing from the user.

**Test.** `the_time_for_which_the_journal_keeps_output_from_a_user_does_not_count`, of the state machine. It was not shown with real processes.
