# A program that has just been released waits for a leader

**Found by** an independent review of the leaders. **It is open.**

**How it shows.** The only controller is killed in the middle of a drain. Six programs of twelve had been released, and ran nowhere until it was back. With a second controller they wait for half a second.

**Cause.** A move is `Release`, `Released`, a commit, and `Assign`. Between the first and the last, nobody runs the program, and only the leader knows whether the commit was made. During a drain some program is nearly always there.

**What was done.** No release is ordered unless a commit [has just landed](a-hiccup-in-a-metadata-outage-stopped-programs.md), so an outage catches only the moves of the moment in which it begins.

**Four cures were worked through, on paper.**

| | Why not |
|---|---|
| The owner goes on after a timeout. | A move seals no log. If the commit landed and only the owner lost the leader, two executors would both get output through their gates. |
| The owner rewrites the lease, which deposes any leader that has heard `Released`, reads the record, and goes on if its epoch stands. | It is safe, but it cures part of one case. It needs the metadata, so it does nothing in an outage of that. It does nothing where the commit landed and `Assign` was not sent. And each executor that is cut off from a sound leader would depose it. |
| The leader commits the heir first, and the owner hands over to it directly. | This would cure it. But a record would have two open spans, an heir would run on another executor's word, and every failover, trim, backup and fork would have to find out which span has the program's end. That is a new protocol under the one rule that keeps histories single. |
| The same, but the record only notes an heir, which goes on by the owner's word if no `Assign` comes within a second. | Ordinary moves would not change. But until a leader is back, the record would name an owner that has stopped. A fork or a backup that asked that owner where the log ends would lack answered turns, the new leader's list would make the heir drop the program, and a trim of the heir's log would not know of it. Each of those loses what was confirmed, to cure a stall. |

A stall is the lesser harm, so none was built.

**Test.** `known-issues/reviews/leaders/programs_that_are_being_moved_stop_for_a_whole_outage_of_the_controllers.py`, which is expected to fail.
