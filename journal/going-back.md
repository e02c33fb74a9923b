# Going back to before a turn

**The problem.** A failed program could be brought back only as a fork, under another name and URL, and a hung one not at all. The fork's moment came from [a search](rescuing-by-turns.md) that guessed which input was fatal.
That was 1,300 lines, took up to two minutes, and had had 19 bugs. [Turns](turns.md) now give the moments names, so the operator can choose one.

## What replaces the search

One rule. With no `--before`, only a last, unfinished turn that had one input is left behind, and anything else is refused with a list of choices. Nothing is rehearsed, so a fork may fail again, and the operator then goes further back or pauses it.

The host counts the chunks since the guest last rested, and since the rest before its last turn. Both counts are in the checkpoint, and a replay repeats them. So the end of a program's past says where its last turn began, however many checkpoints and failovers lie between.
A review (`executor/src/restore/review.rs`) replays the latest lineage, and then at most the one that has the moment.

| Where a turn's place could come from | Verdict |
|---|---|
| The count of host calls in its mark | Many chunks can end at one count: receipts, a `cp`, a strict guest's wake. The first of those loses the `cp`, and the last has a timer that is already due. |
| The executor, which numbers the chunks | It forgot the place at each failover. That was a bug of the old refuge too: after a move, a long computation kept the wrong checkpoint. |
| **Two counts in the host** | Chosen. A strict guest's wake needed a mark of its own, since it is a chunk in which no call is made. |

Two more gaps showed. A program that slept for 30 s in the middle of a turn, waiting for a slow tool, dropped its fallback and with it the start of that turn. The fallback now becomes the refuge.
And a timer that only computes began no turn, so the next user's request began one in the middle of the loop. A wake of 2²⁹ steps is now a turn.

## A rewound program is a fork of itself

It keeps its id, and gets a new uid and a lineage whose parent is its own past. Forks already had all else: a replay up to a count of chunks, a first checkpoint that is whole, and the keeping of a parent's layers and logs.
Cutting its own lineage short was the other way. But its holders have later drafts under the same uid and chunk numbers, and every reader would have had to tell the two futures apart.

A program that runs is reviewed twice. The first review only spares it a stall if the rewind is refused. It is then released, and gets no owner while the second reads its final past. Nothing of that is saved, so a new leader simply lets it go on.
The program's record, its spec and the fork that keeps the past go into one commit. That needed a change, since a full batch could have ended between the two records.

## What it must not forget

Its peers remember what it did after the moment. The first design had each anchor reset its older streams at the first attach, and the host journal that anchor's serials.
**Instead the review reads them from the end of the abandoned past,** and the record carries them until the first checkpoint. The ordinary attach then resets the streams that the program no longer has, and announces the users whom the old life never admitted.
Anchors needed no change, users who were only waiting are served, and the check of a replay against its witnesses still holds. A diverged program's end cannot be replayed, so its records are [only read](bugs/a-diverged-program-could-not-be-rewound.md).

| Carried | Why |
|---|---|
| The last turn's number | No number is used twice. It passes through upgrades too. |
| The parent's last 64 keys | The latest marks all earlier ones as in doubt. The others catch a first attempt, with an older tag, that a paused anchor delivers late. |
| The last 64 names that were claimed twice | The same for resuming users. All names would be 256 KB, so for one window any other repeated claim was refused, until [fingerprints of the recent names](bugs/a-rewind-refused-new-requests.md) were carried too. |
| The alarms that have fired | By a hash of the id. The host [remembers them](bugs/a-rewind-lost-a-cancelled-alarm.md), so those in a stretch that is not replayed are known too. |

## What is left behind

The design was a paused fork. But a fork of a failed past fails again, and one of a hung past spins for ever, on a core, since a pause stops only the clock. So if the last turn is unfinished, the fork is made as a failed record that never runs,
and `status` does not count it. That also spares a rollback of 1,000 killed programs 1,000 restores. Its name is never `APP/NAME`, which a user's JWT could open.

A pause could not be released before, since it was only for code that was bound to fail. A well program that leaves a harmless timer behind needs that. The release first breaks the silent streams, which would otherwise have been sent under the parent's keys.

## Journals without marks

Nothing says whether such a program's last input was answered. If it came alone, and nothing has been written to a user since, the fork begins before it. Otherwise there are two choices: before that input, or after the last output. Both are paused.
Stored rescues, with their cuts and pauses, replay as before.

## The review's scripts that aimed at the search

| Scripts | What checks their promise now |
|---|---|
| `rescue_loses_an_answered_turn…`, `rescue_drops_a_turn…`, `rescue_drops_the_turns_since…` (two) | A fork lacks only the last turn, or is refused: `a_fork_that_would_lack_an_answered_input_is_refused_with_choices`. One that fails when its connections break needs `--paused`: `a_fork_of_a_paused_fork_is_paused`. |
| `paused_rescue_begins_within_gos_panic…` | `a_fork_of_a_program_that_a_timer_has_killed_is_paused_before_the_panic_and_takes_new_code` |
| `rescue_begins_in_the_middle…`, `rescue_is_refused_if_the_fatal_turn_computed…` | `a_failed_program_is_forked_from_before_its_last_turn_however_long_that_computes` |
| `rescue_is_refused_once_checkpoints…` | `a_hung_program_is_rewound_with_every_finished_turn_and_its_waiting_user_gets_an_error` |
| `rescue_is_refused_if_users_knocked…` | Input after an exit joins no turn. But its slow download and its fatal request are one turn, so a plain `fork` is rightly refused with choices. With `--before 4` the script holds. |
| `rescue_drops_the_turns_since_a_raw…` | The fork has every turn, and exits when its raw connection breaks, as the guest is written to. With `--paused` the script holds, and so does `a_paused_fork_never_waits_for_room_on_its_parents_connections`. |
| `rescue_sends_the_effect_that_was_refused` | A timer began that turn, so the fork is paused: `a_timers_turn_that_a_rewind_leaves_behind_runs_again_only_after_a_release`. |

## What is left

- A timer that fires during another turn joins it, so leaving that turn behind pauses nothing. Pausing whenever a timer was due would pause every program that pings. [It now does if it has made a call](bugs/a-timer-within-a-turn-ran-again-unpaused.md).
- A turn that sleeps is finished there. If it spoils its state first and fails afterwards, the default keeps the damage, and the turn before must be chosen.
- A program that sleeps in the middle of a turn keeps a part of the journal, and its data key, until that turn ends.
- A rewind does not carry the offset of its logs, so `logs --follow` must be started again.
