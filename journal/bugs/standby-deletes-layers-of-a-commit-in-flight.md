# A standby deleted layers that a commit in flight named

**How it showed.** About one simulation seed in 5,000 lost a program after the store had been emptied and the leader had changed.

**Cause.** A standby was told to keep the layers of the saved record and of the newest one. A third can exist: the one in the commit that is
under way. If that commit is a leader's last, the next leader starts from layers that the standby has deleted. The audit, a fork's claim on its
parent's layers and the trimming of logs overlooked the same record.

**Fix.** `Program::records` lists every record that the next leader might find, and all four ask it.

**Test.** `a_standby_keeps_the_layers_that_a_commit_under_way_names`.

**Cost.** A standby keeps one more checkpoint for the length of a commit. Not measured. No format changes.

## Two faults of the simulation, found with it

- It undoes damage that no cluster can survive: to an object that was verified, and whose other copies were then dropped. It looked for that
  only every 50 ms, and blamed the cluster for a read in between. It now looks before every call to the store. In return, only a read counts as
  verifying, where a write did too, and damage that the cluster has tried to repair is never undone.
- Its bookies ignored a batch's limit in bytes: `a_batch_stops_at_its_limit_in_bytes_but_always_has_one_entry`.
