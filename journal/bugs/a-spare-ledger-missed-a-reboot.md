# A failover stalled on a journal node that had rebooted long before

**How it showed.** A cluster had four journal nodes, six executors and quiet users. One journal node's machine lost power and came back. Half a minute later `status` still said
that it had three ledgers left to check. Then a second journal node was lost and the executors were killed. Three of the six logs could not be sealed, and their users waited until the experiment ended, 48 s later.

**The cause.** A writer leaves a ledger when it loses one of its bookies, since the seal of such a ledger [needs both of the others](a-seal-waits-for-a-dead-journal-node.md). But a machine that loses power
closes no connection, so the writer finds out only when it sends something. The current ledger gets an entry every 500 ms. The spare gets none, for up to five minutes, and a seal must fence it too.
With three journal nodes the two ledgers have the same bookies, so the loss always showed in the current one. With more, it need not.

**The fix.** Connections to bookies have TCP keepalive, with a probe every 5 s. A machine that has rebooted answers with a reset, and the writer replaces the spare as it does when a bookie's process dies.
What a seal believes has not changed.

**Test.** `an_idle_connection_ends_once_the_bookies_machine_has_lost_power_and_come_back`. The simulation does not model keepalive.

**Cost.** One probe every 5 s on each idle connection to a journal or store node. Such a connection ends after about 65 s of silence. A paused process is not silent, since its kernel answers.
