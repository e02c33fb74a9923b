# Old code's spec was known only to one leader

**Found by** the simulation, whose check of traces had been loosened to excuse it.

**How it showed.** A program was upgraded from a revision that its app had forgotten, and the leader died before the old code's records were copied. `trace` listed those turns and could not read them.

**Cause.** Only a segment stores a spec. Until the first was written, the spec was in the leader's memory, and the next leader made it again from the app's last ten revisions.

| Option | Verdict |
|---|---|
| Write the spec to the store before the upgrade | An upgrade would wait for the store. |
| Put it in the kept point | That record is not encrypted, and a spec has the environment. |
| **Save it with the new spec** | Chosen. That record is encrypted, and is written by the very commit of the upgrade. |

**Fix.** `specs/ID` has a program's former specs until their records are copied, and so does a backup. The leader's own list, and the making of a point's spec from a revision, are deleted.

**Test.** `code_of_a_forgotten_revision_is_known_to_every_leader_until_its_records_are_copied`. The simulation's excuse is gone.

**Cost.** One more write of the spec after an upgrade. At most 384 KiB are kept, which is hundreds of ordinary upgrades, or three of the largest, within one outage of the store.
