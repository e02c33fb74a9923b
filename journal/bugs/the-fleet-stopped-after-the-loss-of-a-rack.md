# The fleet stopped after the loss of a rack

2027-01-10

**How it showed.** In [a run at full size](../the-full-load-with-full-histories.md), 40,000 programs stopped serving seconds after a rack was cut off, and had not come back three minutes later. A new leader changed nothing.

**The rack was not the cause. The journal's disks were full, and a full journal had no way to make room.**

## What the logs show

| Time | Free on the median journal node, of 8 GiB | |
|---|--:|---|
| 22:42:00 | 7,800 MB | Programs are starting, at a quarter of the pace. |
| 22:42:35 | 7,590 | |
| 22:44:00 | 5,990 | |
| 22:47:00 | 1,690 | The full pace begins five seconds later. |
| 22:47:30 | 670 | |
| 22:47:45 | 95 | All 24 have turned read-only, the first at 22:47:33. The cut began at 22:47:37. |
| 22:50:30 | 93 | |

- No trim is logged as failed, and each node's collector kept running.
- When the first node filled, the checkpoint before the latest was from 22:42:41 or earlier for a tenth of the programs, by listings that were up to 16 s apart.
- The store was slow from 22:42:20 on: first checkpoints took 82 s at the median and 180 s for 90%. From 22:47:17 `status` named old programs whose histories were not being kept. Both can only have made the logs longer, and we do not know by how much.
- `status` said nothing of the disks until a node was read-only. From then on it named them.
- The metadata nodes' disks were 10% full.

## What is inferred from the code

**Why they filled.** A log is kept back to the oldest fallback of its executor's programs, which is the checkpoint before the latest. Checkpoints are up to 180 s apart, so that is six minutes, and longer if uploads are late.
With about 130 programs each, nearly every executor had one of that tenth, so nearly all that was ever written was still needed. The disks held 350 s. At the full pace a node takes 35 to 45 MB a second, so it needs about 16 GB.
That needs no regression: the rule is old, and the last run's load ended after 227 s. Watermarks were not recorded, so the logs do not exclude a second fault that kept trimming back.

**Why they stayed full.** Only newer checkpoints let a log go. A busy program is captured every few seconds, a capture waits until the records before it are durable, and no upload began while a capture was under way.
So within seconds every busy program was waiting for the journal, each with a durable draft that nobody stored. A fallback was dropped only for a program that had written nothing since its checkpoint.

## The fix

1. When a capture has waited 15 s for the journal, the draft before it is stored. The same goes for a capture whose worker is held up by the journal. A draft from before a split is never stored so.
2. When a log has been stalled for 30 s, its programs give their fallbacks up as idle ones do, after an executor has read the latest checkpoint from the store.

| Not chosen | Why |
|---|---|
| Store the draft only when its checkpoint is due | Room would come back in a trickle, over three minutes. |
| Store it whenever a capture is slow | An executor that is short of cores would make twelve times as many uploads. |
| The first step alone | It leaves up to one interval of the log, and at the full pace those disks held no more. |
| Have journal nodes report their room, and checkpoint sooner as it runs out | That is the cure, since nobody would wait. It needs a new path from BookKeeper through the leader to executors, and there was no time. |

**Cost.** Executors cannot tell a full journal from one that is down. So any outage of the journal of over 15 s costs one upload for each busy program, all at about the same time, and a longer one leaves each with a single checkpoint until its next. Neither was measured at full size.

## Tests

[A script](../../known-issues/unproven/full_journal_makes_room_by_itself.py) fills three real journal nodes of 600 MB with requests to 30 counters. It ran **once** on each build, so it is not part of `make test`.

| | Before | Now |
|---|---|---|
| After the journal had filled | All three nodes were still read-only after 180 s | Every user had an answer after 58 s, and every count went on |

These failed with the fix taken out: `a_capture_that_waits_for_the_journal_has_the_draft_before_it_stored`, `a_capture_that_is_not_answered_has_a_draft_stored_only_if_the_journal_holds_its_worker_up`,
`a_busy_program_gives_its_fallback_up_only_once_the_log_has_long_been_stalled` and `a_program_that_has_long_waited_for_the_journal_lets_its_fallback_go_and_runs_on`.
`no_wait_for_the_journal_has_a_draft_from_before_a_split_stored` guards the new path, and was not seen to fail.

## What is left

- **Nothing warns or hurries before the disks are full.** Users then wait for a minute or so, and again each time that they fill.
- **Some of the log may still not go.** A program in the middle of a turn keeps the start of that turn, and with it up to one interval of the log. So does one whose capture is deferred by a long computation, and the programs of a dead executor keep its whole log until they run again.
  A journal that holds less than three minutes of writes can therefore stay full. The run's programs stream long turns, so **it is not shown that this fleet would have come back.**
- Nothing is freed while the checkpoint store, the metadata or every controller is out.
- A node looks at its disk once a second, and keeps 128 MiB of 8 GiB back. Four of the 24 overshot to under 10 MB, which may be too little to compact a file.
