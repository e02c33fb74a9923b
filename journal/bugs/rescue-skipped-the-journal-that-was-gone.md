# A rescue from the last wait lacked the turns in the journal that was gone

**Found** while following up an independent review's remark that such a rescue lists no effects from after its own part of the journal.

**How it showed.** A harmless computation had run for 12 s. Three notes were answered beside it, and a fatal computation of 30 s began. The rescue had no notes, and said that it lacked one input.

**Cause.** A history keeps the last wait and the last two checkpoints, but not the journal between them. The search took the two parts for adjacent, so the harmless turn seemed to be the last before the failure.

**Fix.** At both ends of the gap, the survey notes how many streams the guest has taken up and how many bytes it has read. If those differ, the gap may hold answered turns.
The rescue then goes back before it only if the program is seen to fail from the gap's start with no further input. It is held if it would make a call. The effects after the gap are listed too.

**Rejected.** Asking for that proof across every gap would refuse any fatal computation that outlasts a rehearsal.

**Test.** `the_intake_changes_with_what_the_guest_reads_and_not_with_what_only_arrives` covers the survey's half. The whole case takes minutes, and was checked only on a real cluster.

**Cost.** A program that served users or made calls beside a fatal computation of over 90 s cannot be rescued. Effects that began and ended within the gap are still not listed.
