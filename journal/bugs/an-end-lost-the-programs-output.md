# A program's end lost its output

**Who found it.** Independent reviews of the copies, of backups, and of the clients' record under faults.

**How it showed.** `stop` succeeded, `status` was green, and `logs` printed nothing ever after, with exit code 0. With no fault, that befell 5 of 24 sleepers that a user was waking,
and 6 of 80 programs that were being upgraded or moved. It also befell a program that was stopped in a failover, with no executor up, or in an outage of the store, and one that
exited or failed while a store node was silent. A console that the store lost later went unnoticed, and one with a flipped bit failed every backup.

**The cause.** Only a live or sleeping incarnation stored the console. It waited 3 s for the store, and then went on trying in its own memory. The leader deleted the history whatever
had come of that, no record named the console, and `logs` took a missing object for an empty one.

**The fix.** The history and the module stay until the leader has itself read the console from the store (`cluster/consoles.rs`). The record says so by keeping `stopping` set beside the
outcome. If the console is missing, any executor rebuilds it from the history, and the leader reads again. An executor that is silent is replaced after 5 s. That replaces the long sleeper's own
way of stopping, its timeout, and the executor's hour of retries. The same loop reads every stored console in turn, rebuilds those of failed programs, and reports the others as lost. A backup
leaves a corrupt one out.

Three more of the kind were found by reading:

- A program that failed, was retried and was then stopped already had a console, which would have passed for its last. A console now ends with its epoch. If 0.4.0 wrote it, the leader has it rebuilt first
  if one of the last eight incarnations failed.
- An executor answered `logs` with no output if the program had just stopped being live there. It now leaves the question open.
- `logs` of a long sleeper gave up after 2 s and began again, so a large layer of 0.3.0 was never read. A repeat now joins the reading that is under way.

**What was weighed, and not built.**

- *Having the executor say that it has stored the console.* That needs a new message, so it would not have helped before `raise-format`, and it would trust a write that nobody has read.
- *Recording the output as lost after a few failed rebuilds, and deleting the history.* A disk that is not mounted looks like one that has lost the layers. So the history stays until `rm`, as a failed program's does.
- *Making the console an object of the audit.* That is built around executors' copies, and none has a console.

**Tests.** `cluster/tests/consoles.rs`, and `a_program_that_is_stopped_while_it_has_no_executor_keeps_its_output`.

**Cost.** One more read and one more commit for each end. The scrub reads up to 20 consoles a second. A program whose output cannot be stored keeps its layers and its part of the journal.
`logs` of a long sleeper that 0.4.0 stopped before it had printed anything now fails, since that cannot be told from a loss. A leader of 0.4.0 that takes over while a console is owed deletes the
layers as it always did, and then reports them as lost until `rm`.

**An independent review of the fix** found two regressions, both before `raise-format`.
- The epoch was written only at level 3, so a retried program that failed again in a store outage kept its first output. 0.4.0 ignores those bytes, so they are now written at every level.
  The case remains if 0.4.0 wrote the first console.
- No executor of 0.4.0 was asked for a console, so `stop` of a long sleeper kept `status` red in the middle of a roll. They are asked again where the checkpoint has all the output (`an_executor_of_the_last_release_stores_a_long_sleepers_output`).
