# `drain` returned early under a new leader

**Found by** an independent review. [An earlier entry](three-gaps-of-standbys-with-no-base.md) had admitted it.

**How it showed.** A program had left a draining executor, and its new standby had 1 MiB of 48. The leader was killed, and `drain` said "safe to kill" as soon as the next one was in office.

**Cause.** There were two. Which programs had left was only in the leader's memory. And a standby that had not yet reported to the new leader counted as having its copy.

**Fix.** A leader that learns of a retiring executor, at its takeover or from a SIGTERM, finds those programs in their records' past incarnations (`Fleet::recall_departures`). A standby counts only once it has reported.

**Not chosen.** Saving the set, which would be a second record of what the programs' own already say.

**Test.** `a_new_leader_too_waits_for_the_standbys_of_the_programs_that_have_left`.

**Cost.** One walk over the programs at a takeover, if an executor is being drained, and one at each SIGTERM. A drain may also wait for a program that an earlier drain moved off the same executor, if that lacks a copy just now.
