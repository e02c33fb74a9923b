# An unreadable record counted as absent

**Who found it.** An independent review of the design, by reading. A review of the controllers showed it on real processes.

**How it showed.** A program's record was unreadable for 20 s, and was then put back. A counter that had confirmed 11 said 1, under a green status. Meanwhile `start` could take its name, after which no command could reach it.

**The cause.** The leader left the program out of `Sync`, so its owner forgot it and let the log's watermarks pass its records. The span was later closed at that watermark. Each user of absence had its own guard, or none.
Looking for the others found these:

- The children of an unreadable parent lost the secrets that they had inherited.
- A program whose *access* was unreadable was given the default one, which has its first URL and none of its secrets.
- A leader without custody had executors delete the files of programs, and the modules, that it did not know of.
- Without custody, `put` wrote nothing to a key that existed, and reported success. So a deploy did not mend a corrupt module, and a program that ended again kept its first output.

**The fix.** `cluster/unreadable.rs` says which programs are unknown, and `knows_all_that_is_named` whether anything may be deleted. While a program is unknown, the leader repeats assignments one by one instead of sending `Sync`,
so the program runs on and keeps its log pinned, on a 0.4.0 executor too. No name is given out. `put` succeeds only if the store then has those contents, and a console is tried again for an hour.

The first idea was for a forgotten incarnation to pin its log until its end was saved. That still stops the program, and needs the executor to learn of that end. Having executors ignore `Sync` for *live* programs
misses one whose release was not saved.

**Tests.** The controller's `tests/unreadable.rs`, `a_child_keeps_the_secrets_of_a_parent_whose_record_is_unreadable`, `a_module_is_not_dropped_because_a_leader_without_custody_does_not_list_it` and
`without_custody_a_put_succeeds_only_if_the_store_then_has_its_contents`.

**Cost.** While a program's record is unreadable, none can be started or forked, and a new leader may wait 20 s for an executor's list of files before it can ask that one for repairs. While any is, caches are not cleaned. No format changes.

**An independent review of the fix** found that `drain` called such a program's executor safe to kill, while the program ran there. It now waits, and says why
(`the_owner_of_a_program_with_an_unreadable_record_is_not_called_drained`).
