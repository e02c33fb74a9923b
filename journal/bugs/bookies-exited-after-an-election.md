# Every journal and store node exited after an outage of the metadata and an election

**How it showed.** The metadata nodes were silent for 25 s, and four seconds after their return their leader was killed. All six bookies exited.

**The cause.** Each had begun a new session, and waited one session timeout for its old registration to expire. A new leader starts every session's timeout again.

**The fix.** A bookie deletes a registration of its own address that another session holds, since it has the port (`plugins/bookie/Registration.java`). It also
repeats a registration that ZooKeeper refused, as it does when the answer to the first attempt was lost.

**Test.** `a_bookie_takes_its_registration_over_from_a_session_that_does_not_expire`.

**Cost.** None that is known.
