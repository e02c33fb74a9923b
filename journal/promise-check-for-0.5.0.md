# The promise check for 0.5.0

An independent review, which wrote none of the code, listed what the documents promise, and checked it from outside with two checkers. Both run every node as a process of its own, and judge only what users, servers and commands saw.

- **The recorder** streams a model's answers through Go agents that put every output on a hash chain. It kills, pauses, reboots and empties nodes, gives them old disks or flipped bits, and cuts their power. Between those faults it kills a worker or moves a program about once a second.
- **The mixed storm** has resuming users, alarms, sleepers, files, children, forks, upgrades, secrets, keys and a backup all at once. It also cuts ports and fills disks, and can aim each fault at a command that is under way.

## What the checkers learned

| Promise | How it is checked |
|---|---|
| A refused request has not reached its program | Its id must be in no history and at no server. A resuming request that is withdrawn begins again under the same id, so it would show twice. |
| A message that waited arrives once and in order | As any other message, while each executor has one core, programs compute in bursts, and the app's quota of turns falls to 0, 1 or 3 now and then. |
| `trace` shows what happened | A random old turn's log, request, answer and effect keys are compared with the program's own chain and with what its user got. |
| A rewind is all or nothing, and repeats nothing | The program must have exactly the records from before that turn, upgrade or failure. The fork that is left must have all of them. No request or alarm may be in two lives, though a request races with each rewind. |
| A rollback is all or nothing | Five Go programs with handlers and five Python programs with `[upgrade]` get release after release while their users go on. Some releases are canaries, and some kill up to two programs. After a rollback each must run the earlier code with every answered turn, or with `--rewind` exactly those that the new code did not handle. |

Some mechanisms had been tried only by their authors. The guests now change single words all over their heaps and repeat text, for the layers that store those. Each Python release edits the source, so that it is an overlay.
Half of the moves go to a random executor, which may have to borrow the layers. New faults empty the disks of a whole zone, and make the whole journal slow.

## The failures so far

The machine had 22 cores for this and for eight builds, and its load was 200 to 500. No run has lost data or shown a second history.

- **One bug of the product:** `trace` called a turn lost whose segment was merged while it was being read.
- **Strict programs stalled for up to 83 s** in two runs, and no others did. The guest reads the clock for each output, and so needs a commit for each.
- **The rest were the checkers' own,** or showed only that they had no CPU.
