# An audit waits without end for an executor whose disk hangs

This bug is open. It delays a repair, and both fixes that were tried caused worse bugs.

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while another's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asks one executor at a time, and waits for its answer for as long as it stays connected. An audit that touches a hung disk gives none.

**The first attempt,** in 24cfa46, had an executor drop its audits and answer `Unknown` once it saw that its disk hung. An independent review showed that it does not see a disk on which
only writes hang, and that a disk which took 11 s for a read could no longer supply the last good copy.

**The second,** from 27faf8c to ff2f73e, had the leader ask the next executor after 10 s, and still count the late answer. That mended the seed. But the leader drops a fallback, or gives a program up,
at the end of a round, and a round could now end with old answers or none. Three reviews in a row each found a new way to do one of those after the layers had come back, and the last way had no fix.
Over 9,000 seeds of the simulation had shown none of them. So it was undone, and the reviews' tests stay in `slow_audits.rs`, less one assertion that needed the fix.

**What to try next.** Pass over a slow executor only while somebody else might repair, and decide nothing in a round in which anybody was passed over.

**Tests.** `expected_failure_an_executor_that_never_answers_an_audit_keeps_no_other_from_repairing` and `expected_failure_a_fork_does_not_wait_for_a_hung_disk_to_verify_its_parents_layers`.
