# The last good copy went for a repair that nobody had read back

**How it showed.** By reading, and then in a test whose store loses each write of one layer: the audit called the layer restored, and the
controller had its last holder discard it. One chaos run had also ended with a program `diverged` for want of a layer, just after the executor
that was restoring it had dropped its copy. That run's cause is not proved.

**Causes.** Six places took less than a read for proof that a copy could go, or that none was left.

| | Fix | Test |
|---|---|---|
| An audit said `Restored` when its `put` returned. | It reads the object back, and writes up to three times. If the store keeps none, it reports the damage and keeps its copy. | `a_layer_is_not_called_restored_until_it_has_been_read_back` |
| An audit's `Sound` cancelled damage that was reported after the audit began. | Such an answer does not count. | `an_audit_that_began_before_some_damage_was_reported_releases_no_copy` |
| After one layer was repaired, files went on earlier readings of the others, which had been lost with it. | Any damage has the others read again. | `damage_to_one_layer_has_the_others_read_again_before_a_copy_is_dropped` |
| A former holder's files could go while their program was being restored, or had no owner. | They stay until it runs or has ended, and the store's are then read again. | `leftover_files_stay_while_their_program_is_being_restored_and_go_once_it_runs` |
| A program was given up when its known holders had no copy, though another executor might. | Every executor is asked first. | `every_executor_is_asked_before_a_program_is_given_up` |
| Layers that only a fresh fork named were not audited, and its parent's standby deleted them. If they were lost, the fork was tried again without end. | They count as the parent's, even once that has been removed. A fork that cannot be restored waits for their audit. | `layers_that_only_a_fork_names_are_audited_even_once_its_parent_is_removed`, `a_parents_standby_keeps_the_layers_that_only_a_fork_names`, `a_fork_whose_parents_layers_are_lost_ends_and_holds_nothing_up` |

The simulation's bad writes spared repairs. It now spoils one repair in three.

**What is left.** An object could still [go bad in the store just after it was read](layer-went-bad-after-it-was-verified.md), as the other copies were dropped.

**Cost.** One more download for each repair. Files that were kept back go up to 20 s later, after another download. The verdict that no copy is left
takes one more round of questions, to all executors, and waits for one that cannot reach the store. None of this was measured. No format changes.
