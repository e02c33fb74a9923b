# New limits or shedding dropped memory beside a damaged journal entry

**Found by** an independent review, by reading. It was then shown on real processes, at b7b7bdf6.

**How it showed.** A program answered a request, and one bit of that entry went bad in the embedded journal. An `upgrade` of its limits followed before its next draft. The program ended as `diverged`, though its memory had been whole.

**Cause.** The proof before a release read only the checkpoint, and a program with no checkpoint was proved at once. A move's replica replays the journal, but new limits and shedding have no replica.

**Fix.** For those, whoever proves the checkpoint also reads the records that the next owner would replay. A standby reads from its newest draft, and any other executor from the checkpoint, since nobody borrows its drafts.
If nobody can, the release is refused, and the program runs on until its next checkpoint has made those records needless.

**Not chosen.** Always reading from the checkpoint. Logs are shared, so a change of limits for a whole app would read minutes of a log for each program.

**Tests.** `memory_that_no_replica_has_rebuilt_stays_until_somebody_has_read_the_journal`, and `a_check_finds_records_that_the_journal_has_spoilt`.

**What is left.** The few entries that are written between the proof and the release are not read, in a move either. Only keeping the old worker until the new one runs would cover those.
Nothing hastens the next checkpoint. A fork's proof reads no journal, since a fork takes nothing from its parent.

## The last entries

An independent review proposed to keep the old worker frozen until the heir runs. `expected_failure_a_program_outlives_damage_to_the_entries_just_before_its_release` shows the bug, which takes damage to every copy of an entry that is milliseconds old.
Three cures were worked through, and none was built.

| Cure | What stands in its way |
|---|---|
| Keep the worker frozen | It cannot simply go on: its span is closed and its epoch is over, so it would have to become a replica that the leader knows of. Shedding releases a program just to free that memory. |
| Read those entries back before `Released` | That adds a read of the journal to every move's stall, and `Release` cannot be taken back if it fails. |
| Capture a last draft after the release, and keep it as a leftover, from which `retry` can go on | The likeliest. It costs a capture for each move. A replay also reads its span's last entry for the time in it, so it would have to do without that. |
