# A reading that diverged was not tried on another executor

**Found by** a second reading of the simulation's check of traces, which gave up on every program of a cluster that had a faulty processor.

**Cause.** A reading goes to the program's last executor, and a replay that diverged there was reported as lost. Asking again went to the same one.

**Fix.** It is tried once more, on another. The asker's side is now one state machine, `trace::Reading`, which the API and the simulation share. Each had had its own loop.

**Test.** `a_reading_that_diverges_is_tried_on_one_other_executor`. The simulation excuses only a divergence, and only of a program that has itself run on the faulty processor, since no other repeats what that has computed.
