# Checking the promises after the move to holders

Standbys, repair, restores, the seal, attaching, leadership, records and sleeping were redesigned in one day. This is
an independent review of the result, from outside. **It found no wrong answer and no lost data.** The last section
says what it did not cover.

Every build was a debug build, on 32 cores with a load average of 100 to 250. No time below is a benchmark.

## Storms

A recorder plays users, a model and tools while nodes are killed, paused, emptied and damaged, and checks all that
each of them saw. `storm` has the default intervals. `hurried` checkpoints every 4 s and sleeps after 1 s. `long` is
`hurried` with `--store-only-after-ms 1500`. How many of its programs were in fact put away was not counted.

| Commit | Seed | Workload | Cluster | Programs | Faults | Moves | Outputs | Effects | Worst stall |
|---|---|---|---|---|---|---|---|---|---|
| 817c9e49 | 180801 | storm, 150 s | replicated | 30 | 170 | 213 | 512,432 | 2,194 | 5.6 s |
| 817c9e49 | 180802 | hurried, 170 s | embedded | 36 | 219 | 470 | 370,204 | 6,451 | 1.7 s |
| 817c9e49 | 180803 | long, 130 s | embedded, power cuts | 36 | 175 | 394 | 239,575 | 4,068 | 6.0 s |
| 91dba314 | 180804 | long, 170 s | replicated | 30 | 211 | 373 | 309,580 | 5,396 | 3.2 s |
| 91dba314 | 180805 | storm, 190 s | embedded, TLS | 30 | 250 | 647 | 613,222 | 2,551 | 11.4 s |
| 100dfd0e† | 180806 | long, 170 s | replicated | 24 | 194 | 348 | 289,221 | 4,984 | 1.2 s |
| 100dfd0e† | 180807 | storm, 150 s, no drizzle | embedded, TLS | 24 | 52 | 387 | 397,598 | 1,644 | 14.6 s |
| 100dfd0e† | 180808 | long, 150 s, no drizzle | embedded | 24 | 30 | 172 | 248,908 | 4,403 | 8.5 s |

† Built from a working tree at that commit, which may have had two small changes that were not yet committed.

All eight passed at the first try, and every heap was intact. Two stalls are within promise 8, and only partly explained:

- **11.4 s in 180805.** All four executors were emptied, killed or paused within four seconds, and one then replayed
  most of the programs. The stalled program was live again after 5 s, but its message arrived only just after a later move.
  A backlog on a starved executor would look like that. So would a program that is stuck until it moves, and the
  recorder's drizzle, which moves a program or kills a worker every second, would hide such a bug. That is why the last
  two storms have no drizzle. Nothing stuck in them.
- **14.6 s in 180807.** An anchor was paused for 8.5 s of it. It ended within 0.1 s of the worst stall of 180808, another
  cluster on the same cores and disk, so the rest is probably the machine's.

## Clusters that 0.3.0 wrote

0.3.0 (a806958) was built from source. It built a Go guest whose every answer has a checksum of its 6 MB heap and a file of
`/tmp`, from before and after a random change. The Java servers and their plug-ins were the present ones on both sides.

On four executors it made 17 programs: three under load, four asleep, one just started, one stopped, one that exited with
an error, one out of memory, one with a timer, one with an effect under way, and four forks (of an awake program, a sleeper, a
fork, and a parent that was then removed). A key and a URL were rotated, and one program had its own secret. Then every
process got `kill -9`.

The new version opened that. Each executor was killed in turn, and in a replicated cluster each controller with an executor. The key was rotated, all
executors' disks were emptied at once, the failed programs were replayed, forked or retried, and everything was killed and started once more.

| Commit | Cluster | Before that | Result |
|---|---|---|---|
| 817c9e49 | replicated | nothing | held, 420 answers |
| 91dba314 | embedded | nothing | held, 408 answers |
| 817c9e49 | embedded | killed again once up; sleepers put away, and executors emptied, before any request woke them | held, 402 answers |
| 91dba314 | replicated | the same | held, 439 answers |
| 817c9e49 | embedded | every layer deleted from the store, which leaves only 0.3.0's plain files | no verdict, see below |
| 91dba314 | embedded | the same | every answer right, see below |

No program forgot anything. The rotated URL stayed revoked, each program sent the right secret, the effect kept its key, the
timer fired once and not early, and `status` ended green. Of 86 to 102 plain layers on executors' disks, none was left.

Three mistakes were the check's own:

- At 817c9e49 it looked for a canary in executors' files, and found none even under 0.3.0, since layers are compressed. At
  91dba314 it looked for a layer's magic bytes. Only those three runs show that the files get encrypted.
- Parallel runs shared a manifest's path, so one deployed another's egress rule, and was rightly refused its tool.
- The last run ended as broken, because the check forbids any revoked replay in the logs. With the store's layers deleted, an
  heir that has no files rightly revokes one, and the program goes on once a holder has repaired the store.

With the layers deleted, the awake programs ran again within 2 s, but `up` took 30 s both times. In the run whose log was read, the
store was called whole after 31 s. Until then executors were asked in vain for layers of the parent that had just been removed.

## Reproductions of earlier bugs

46 scripts were run: 32 at 817c9e49, and 14 at 91dba314. They are all those about programs' lifecycles (12), disks (6) and
operators' mistakes (6), and some about partitions (9), executors (5), security (4) and the store (4).

- **Four gave no verdict at first, and held when run again.** None had got as far as its fault. Two raced to build one guest in one folder, and two
  could not install Python's toolchain in a network namespace.
- **`briefly_cut_off_anchor_resets_its_users` ended as broken.** Users saw no wrong byte, but `status` did not go green in 30 s: it said
  that every executor was overloaded. That run shared six cores with several other clusters. It was repeated once, unchanged and on the same build, on ten quieter cores, and held.
- The other 41 held.

## Not covered

- Any commit after 100dfd0e. That includes the fixes from the reviews of holders and of resuming, so **repeat this check on the release.**
- Heaps of over 20 MB, and so most of paging. More than 36 programs, zones, five journal copies and S3.
- Users who resume and answers that are taken up again: the recorder knows neither.
- A kill in the middle of the rewriting of 0.3.0's records. With 17 programs it was probably over before the second kill.
- The deletion of a key of 0.3.0's. `key retire` kept them for as long as it was watched, since logs and objects still needed them.
- Python and TypeScript programs that 0.3.0 started, and the scripts about guests and anchors.
