# New limits or shedding dropped memory beside a damaged journal entry

**Found by** an independent review, by reading. It was then shown on real processes, at b7b7bdf6.

**How it showed.** A program answered a request, and one bit of that entry went bad in the embedded journal. An `upgrade` of its limits followed before its next draft. The program ended as `diverged`, though its memory had been whole.

**Cause.** The proof before a release read only the checkpoint, and a program with no checkpoint was proved at once. A move's replica replays the journal, but new limits and shedding have no replica.

**Fix.** For those, whoever proves the checkpoint also reads the records that the next owner would replay. A standby reads from its newest draft, and any other executor from the checkpoint, since nobody borrows its drafts.
If nobody can, the release is refused, and the program runs on until its next checkpoint has made those records needless.

**Not chosen.** Always reading from the checkpoint. Logs are shared, so a change of limits for a whole app would read minutes of a log for each program.

**Tests.** `memory_that_no_replica_has_rebuilt_stays_until_somebody_has_read_the_journal`, and `a_check_finds_records_that_the_journal_has_spoilt`.

**What is left.** Nothing hastens the next checkpoint. A fork's proof reads no journal, since a fork takes nothing from its parent.

## The last entries

The few entries that are written between the proof and the release were not read, in a move either. That takes damage to every copy of an entry that is milliseconds old.

| Cure | Why or why not |
|---|---|
| Keep the worker frozen until the heir runs | It cannot simply go on: its span is closed and its epoch is over, so it would have to become a replica that the leader knows of. Shedding releases a program just to free that memory. |
| Capture a last draft after the release, and keep it as a leftover | It costs a capture for each move. A replay also reads its span's last entry for the time in it, so it would have to do without that. |
| **Read those entries back before `Released`** | Chosen. We had ruled it out since the leader cannot take a `Release` back. But the owner can decline one, which ends as a failed proof does. |

`Release` says from where nobody has read the log. The owner reads that while the program runs. It then takes no more input from the worker or from anybody else, syncs as a release always did, and reads what was written meanwhile. If an entry cannot be read, it reports `NotReleased`, and goes on where it had halted.

Our first version refused only when the journal said that an entry was lost, and the test still failed. An entry with no good copy looks like one whose nodes are away, and a reader waits for it. To refuse after any timeout would have kept programs on an executor that has lost the metadata, or whose journal is slow, which are reasons to leave.
So the entry of the sync is read beside the others. If that one does not come back within 500 ms, nothing can be told, and the program goes as it used to. If it does, the others have 5 s.

**Tests.** `a_program_outlives_damage_to_the_entries_just_before_its_release`, which was expected to fail, and `an_owner_is_told_what_nobody_has_read_and_a_loss_there_calls_a_move_or_new_limits_off`.

**Cost.** Users wait for one more reading of the journal in each move. A release takes a sync and a reading longer before that, or 500 ms if the journal does not answer.

That left a hole. If every copy of the header, or of the sync's own entry, went bad in those milliseconds, or if the journal was that slow just then, the program still went unread.

## No release goes unread

An independent review proposed to keep the worker frozen until the heir is live. We did not build that, for the reason in the table: a frozen worker helps only if it can go on, and that takes a new kind of replica. We looked instead at the two reasons for the 500 ms.

| Reason | What became of it |
|---|---|
| A slow journal is a reason to leave | No release ends without a sync anyway, so the limit never let a program leave sooner. It only dropped the worker sooner. The sync is now awaited while the program runs on. |
| An executor without the metadata store is emptied, and can read no log | It needs no lookup for its own. Its writer has made the chain and its last ledgers, and now leaves them where readers look first (`Recent::put_own`). |

Our first version remembered a ledger only while it was written. In one of 14 seeds with an executor cut off from the metadata, a program then stayed there for the whole 40 s, since its log had gone on to its spare and the chain still named the first as open. To remember the ledger was not enough: a read that finds an open ledger short asks the catalog again. So the writer's copy of the chain also has the ledgers that it has finished and could not record.

So the limit and the outcome `Unknown` are gone. Whatever cannot be read within the 5 s that any proof has calls the release off, and the leader tries again.

**Tests.** `a_program_outlives_damage_to_the_entries_just_before_its_release` now also has a journal that takes 1 s or 10 s, and a damaged header. The case of 1 s is the former expected failure, and the others were not run without the change. `a_writers_process_reads_its_last_ledgers_without_the_catalog` failed with the first version. For the second we counted refusals in 40 seeds: 13 had some before, and none has now. `a_writers_process_reads_on_into_its_spare_with_no_lookup_while_the_metadata_is_down` guards that, and was not run without it. `a_slow_journal_only_delays_a_release` guards what already held.

**Cost.** A program that is shed keeps its memory until the journal answers. If an entry cannot be read during the halt, users wait for those 5 s, as they did for a damaged one. A ledger whose header is damaged on every node keeps its programs where they are until their next checkpoints.
