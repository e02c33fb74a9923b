# A new fork ignored its own drafts

**Who found it.** Independent reviews of the data path, and of upgrades and forks.

**How it showed.** A fork that had stored no checkpoint, as in an outage of the store, lost its executor. Beside two ready standbys, it waited for the store, or replayed its whole life, which took over 70 s.
If a layer of its parent had gone bad, it never ran again, and executors deleted its files.

**The cause.** A lineage with a parent was always rebuilt from that parent's layers. And since no record names a layer of such a fork, its files were discarded with no check.

**The fix.** A fork is restored as any program is: from drafts here, or from another holder's. Its parent's past only takes the place of the checkpoint that it lacks. Its files stay until a checkpoint of its own is saved.
One that could not be restored is tried on each executor that reports files of it.

Preferring local drafts alone would not have done: an heir that is no standby must borrow them. And a lender's chain with no wanted draft used to mean the module's initial state, which for a fork is another program's.

**Tests.** `a_fork_with_no_checkpoint_fails_over_without_the_store_or_its_parent`, and `a_fresh_forks_files_stay_and_it_is_tried_where_they_are_once_its_parents_layer_is_lost`.

**Cost.** A former holder keeps a fresh fork's files for longer. No format changes.
