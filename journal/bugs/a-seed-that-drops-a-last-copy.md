# A seed of the simulation drops a last copy

**Found by** 50,000 new seeds at a1e74b83, where 4109039694 repeats. **It is open, and has no test and no attempt at a fix.**

The store is emptied at 1.87 s. The owner, which has no cache, writes a new base while nodes are cut off from the controllers. At 3.01 s the only standby deletes the old chain, and at 3.40 s no saved lineage can be rebuilt.
A guess, not confirmed: the standby drops the old chain before the new checkpoint is in the metadata.
