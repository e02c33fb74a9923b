# Five things stayed after they were deleted

**Who found them.** Independent reviews of limits, of teams and of the copies of a program. The anchors' metrics were found by looking for the same mistake.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 100 MiB of deleted files stayed in the store and on three disks, through three merges | Merges went by the layers' sizes, and a deletion is a tiny layer | A chain of over twice the memory in use, and 4 MiB, gets a new base | `a_base_of_files_that_have_been_deleted_is_replaced` |
| After an interrupted deploy, no unused module was deleted for 15 minutes | Any reservation stopped every collection | A collection spares only the reserved module. Ending the reservation with its request would still have let a stream of deploys stop it | `a_deploy_that_is_under_way_keeps_only_its_own_module` |
| An executor restarted with `--cache-gib 0` kept removed programs' files | It threw its listing away | It keeps the listing, so those files are read and discarded like any others. Deleting them at the start might have lost a last copy | `a_cache_with_no_budget_serves_and_discards_the_files_that_it_finds` |
| A store of files had 301 directories for one program | Only files were deleted | A directory goes with its last object. `object_store`'s own clean-up was not used, since it also climbs to the directories that all share | `a_programs_directory_goes_with_its_last_object` |
| Controllers and anchors kept series for every app that there had been | Nothing removed the labels | A controller drops them at `app rm`. An anchor is not told of that, and drops them 5 to 15 minutes after it last had a program of the app | `an_apps_metrics_go_with_it`, `an_apps_metrics_go_some_minutes_after_its_last_program` |

**Cost.** A program that deletes over half of what it has writes one more base. An anchor's counters start from zero if an app returns to it. Directories that 0.4.0 left empty stay.
