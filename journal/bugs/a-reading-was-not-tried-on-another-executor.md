# A reading that diverged was not tried on another executor

**Found by** a second reading of the simulation's check of traces, which gave up on every program of a cluster that had a faulty processor.

**Cause.** A reading goes to the program's last executor, and a replay that diverged there was reported as lost. Asking again went to the same one.

**Fix.** It is tried once more, on another. The asker's side is now one state machine, `trace::Reading`, which the API and the simulation share. Each had had its own loop.

**Test.** `a_reading_that_diverges_is_tried_on_one_other_executor`. The simulation excuses only a divergence, and only of a program that has itself run on the faulty processor, since no other repeats what that has computed.

## The second try went back

**Found by** seed 881006 of the simulation, in which a sound program's trace failed as diverged. The cause was found by reading.

**Cause.** There were three ways back to the faulty executor. To avoid it was only a preference, which ranked below that against an executor that has given the program up or is draining. A reading that the second executor had forgotten or refused began again at "any", which is the owner. So did one whose second executor fell silent. In each case the second divergence was final.

**Fix.** A `Reader` keeps where the replay diverged for the whole reading, also in the token of a 202, and the leader excludes that executor unless no other will do.

**Tests.** `a_reading_that_has_diverged_goes_to_another_executor_even_one_that_gave_the_program_up`, and one more step in the test above. They name the new type, so they were not run without the fix.
