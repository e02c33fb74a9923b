# An audit waited without end for an executor whose disk hung

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while another's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asks one executor at a time, and waits for its answer for as long as it stays connected. An audit that touched a hung disk gave none.

**Fix.** An executor already notices within about 10 s that its disk hangs. It now drops its audits then, and begins no other, and answers `Unknown`. So the leader asks the next.
Nothing is deleted or given up on that answer. In the seed, the layer is repaired 2 s after the failover.

**Tests.** `an_executor_whose_disk_hangs_answers_that_it_does_not_know`, which gets no answer without the fix. `an_executor_that_does_not_know_keeps_no_other_from_repairing` is the leader's half,
which needed no change. They replace an expected failure in which the executor stayed silent.

**Cost.** While any read from its disk hangs, an executor audits nothing, even with files that it could read. If the last good copy is there, its repair waits until the disk answers or the executor restarts.
