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

## The runs

The machine had 22 cores for these and for eight builds or a run of CI, so **its load was 200 to 570.** That makes the runs a hard test of safety, and a poor one of the 30 s. Each seed ran once.
"Small" counts workers that were killed or paused, and moves. A fault that hits several nodes at once counts once. The later build has the leader's new loop, P-256 keys and the fix of rollbacks.

| Seed | Build | Checker | Node faults | Small | Mean load | Verdict |
|---|---|---|---|---|---|---|
| 5001 | c3219adc6 | Recorder | 59 | 159 | 239 | Pass |
| 5002 | c3219adc6 | Mixed | 31 | 1 | 275 | Fail: a |
| 5003 | c3219adc6 | Mixed, going back, zones | 19 | 1 | 410 | Fail: 1, 6, 9 |
| 5004 | c3219adc6 | Recorder, TLS, power cuts | 44 | 168 | 432 | Fail: 5 |
| 5005 | c3219adc6 | Mixed, aimed | 48 | 0 | 441 | Fail: 9 |
| 5006 | c3219adc6 | Mixed, overload | 23 | 0 | 310 | Fail: a |
| 5007 | c3219adc6 | Recorder, overload | 33 | 148 | 256 | Fail: 5 |
| 5008 | c3219adc6 | Mixed, going back, aimed | 62 | 0 | 348 | Fail: 7, 8, 9, b, c |
| 5010 | c3219adc6 | Recorder | 244 | 515 | 345 | Pass |
| 5011 | c3219adc6 | Mixed, going back, thinning, embedded stores | 177 | 12 | 342 | Fail: 2, 8, 9, 10, c, d |
| 5013 | c3219adc6 | Recorder, TLS, power cuts | 141 | 321 | 355 | Fail: 5 |
| 5009 | later | Mixed, 100 more sleepers, faults of 50 s, zones | 14 | 1 | 375 | Fail: 4, e |
| 5012 | later | Mixed, going back, overload, zones | 37 | 1 | 371 | Fail: 3, 7, 9, f |
| 5016 | later | Recorder, overload | 44 | 223 | 372 | Fail: 5 |

That is 2,526 faults, of which 976 hit whole nodes. The aim was 2,000, so it is met only with the small ones.
Two more runs on the later build have no verdict. 5014 was stopped after nine faults, with no breach, to free the machine. In 5019, at a load of 380, `up --replicated --tls` said after 120 s that a metadata node did not serve, though that had followed its leader for 45 s. That is not explained.

**No run lost data, showed a second history, or gave an effect a second key.** The runs that go back made 298 rewinds and 87 rollbacks, and replayed 399 turns. None kept a turn too many or too few.
Only 65 plain requests of the mixed storm and 15 of the recorder were refused for want of room, and none of those reached its program. A quarter or so took over 5 s, which promise G allows while a program has no executor; the checkers count those and do not judge them.

## What the product did

1. **`trace` called a turn lost** whose segment was merged while it was being read. [Fixed](bugs/trace-called-a-merged-segment-lost.md).
2. **`fork --before` did the same,** once in 111 forks, and a rewind could. [Fixed](bugs/trace-called-a-merged-segment-lost.md#forks-and-rewinds).
3. **A 503 with `Retry-After` for a request that its program carried out,** when an anchor was told to end. [Fixed](bugs/a-drain-invites-a-request-again.md).
4. **Five or more files of a removed program stayed in an executor's cache** for at least 100 s, where the documents say about a minute. That executor's disk had been full, and it had dropped a copy of the same program three minutes before. The cause was not found, and there is no test.
5. **Strict programs stalled for 36 to 83 s** in four runs of the recorder, and no other program did: 12 of the 13 stalls name their program, and all 12 were strict, as a fifth to three tenths of the programs are. The guest reads the clock for each output, and so needs a commit for each.
   Its user goes on sending through an outage, and in the worst case the machine waited for its disks 70% of the time. This was not repeated on a quiet machine.
6. **For two minutes after a rewind,** a resuming request whose first socket is lost before it is accepted gets a 409, though it began after the rewind. That is how a rewind keeps from repeating a request. The checker now forgives it.
7. **The first turn after a rewind is listed and soon cannot be replayed,** if it began before the program's first checkpoint. [That was known](history.md).
8. **New Python code did not take over within its 10 s** in three rollouts, with 260,000 objects to carry on a starved core. The logs say so for one, and were not read for the others. The old code went on, and repeating the command upgraded it.
9. **Commands that compile or read every record were slow.** A deploy took 2 to 94 s, and over 150 s while leaders were killed under it. `key retire` took up to 129 s, and a backup 86 s. Three restores had not compiled their modules after 150 s, so those backups went unchecked. One of them was restored again on two quiet cores, in 44 s.
10. **After 1,286 s of computing, old turns took 11 to 51 s to read,** as the known issues say. All four showed the right log, and a fork from one was exact. Nothing outside shows whether points were thinned, but that much computing is past the limit. Two other readings failed with an error when their worker was killed.

## What the checkers did wrong

- **a.** The script was starved. It froze for 13 s while it looked for the processes to kill, and an anchor closed a connection that had sent nothing for 10 s. In another run it took 8 s to open a socket, by when an idle program was rightly removed. It now signals process groups, and records its own delays.
- **b.** A timer's record was half made when a turn began. So the turn printed it, and a fork from before the turn rightly finished it.
- **c.** A trap joined the turn before it, and `fork` asked which to go back to, as documented.
- **d.** It took tickets for stale after `rm` had failed in an outage, a schedule's firings for repeats, and a burst with pauses for one turn. It also failed a replay that was rightly revoked for a flipped bit.
- **e.** Two firings of a schedule, for two times, were handled in one second after a stall of 9 s. It still calls that a repeat.
- **f.** A request took 35 s through four faults, for 25 of which its client had no accepted socket. It counts from the request, and the promise from each fault.

## A false alarm

Metadata nodes log "First digest mismatch" now and then. All four cases in one storm began with the first write that a node was sent to catch up, ended within 26 writes, and were over before it served. The digest covers the whole tree, so the trees agreed from then on.

## What was not checked

No storm ran on the release's own commit as part of this review. The storms have no TypeScript, JWTs, tokens, clock skew or hostile guests. They do not check masks in traces, dry runs, fairness between apps, that a bad release stops by itself, or the step between format levels.
