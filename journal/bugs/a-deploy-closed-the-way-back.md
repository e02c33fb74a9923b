# A deploy closed the way back

2027-01-10. Found by [an independent review](../review-of-releases.md).

**How it showed.** After a release that emptied conversations, any further deploy made the bad revision the one that `rollback` goes to. No command reached the state from before it.
And on the manual's own path, where a dry run is followed by a second deploy that only adds `[upgrade]`, a rollback went to the first of those two, changed nothing, and reported success.

**Cause.** An app had one way back, which each deploy moved.

**What was rejected.** Moving the way back only at a rollout. A good release followed by a bad deploy, and a bad release followed by a deployed fix, leave the same records, and need different answers. So the user must say which it was.

**Fix.** `rollback --to REVISION` names any earlier revision that is kept. A deploy that changes only `[upgrade]` leaves the way back alone, since going to the revision that it replaces could change no program.

**Tests.** `a_rollback_that_names_its_revision_reaches_the_state_from_before_a_failed_fix` and `a_rollback_passes_over_a_revision_that_differs_only_in_its_plan`.

## A rollback to code that only later programs had run

That fix left a loss. Two programs run revision 1. Revision 2 is deployed, and only a third program starts on it. All three are upgraded to 3. A plain `rollback --keep-state` then gave the first two to revision 2, whose handlers emptied them.

| Option | Verdict |
|---|---|
| Each program goes back to the revision that it left | It saves the first two, and still empties the third, whose state had never been through revision 2's handlers. `--keep-state` would vouch for several revisions without naming any. A program's origin is also forgotten after a day. `--rewind` does go this way, since no handler runs. |
| Go to the oldest origin | The third program gets code that it has never run. |
| Read the origins from the programs' records | It decodes every packed sleeper in one step of the leader, and knows nothing after a day. |
| **Each revision notes where its programs came from, and a rollback refuses unless that is its target** | Chosen. The note is written with the first hand-over from each revision, so it has at most ten entries, and an upgrade by name or by a canary counts too. |

The refusal names the revisions, and offers `--to` and `--rewind`. The cost is one more command for an app whose programs came from several revisions, even if only one straggler did. An app that is rolled out after each deploy is not asked.
A program that was started on the bad code has no origin, and goes to the revision that it would otherwise have been started on.

The command now also says which revision has become current, since after a deployed fix it had answered only "1 up to date". The dashboard has a field for the revision.

**Tests.** `a_rollback_gives_no_program_code_that_it_has_never_run_unless_that_is_named` and the three after it, and `a_rollback_to_code_that_only_a_later_program_has_run_is_refused_and_can_name_another` with real processes.
