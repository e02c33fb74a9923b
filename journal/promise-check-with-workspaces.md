# Checking the promises after lines, workspaces and the shorter event path

Since [the last check](promise-check-with-holders.md), chains have gained [lines and one-pass merges](less-state.md), files have moved to a second paged memory, and executors have
one I/O thread and take answers from shared memory. This is an independent review of the result. **It found no wrong answer and no lost data after any fault.** Two stalls, of 10 and 16 s, are not fully explained.

Every build was a debug build, on a machine with a load average of 100 to 290. "Crowded" runs shared eight cores with other clusters and tests. "Quiet" ones had ten that only
compilers of the lowest priority shared, and kept their disks in memory. No time below is a benchmark. A † marks a build from a working tree of a few minutes before that commit.

## Storms

The recorder and its workloads are those of the last check. From 203104 on it also logged each gap of over 3 s, with its checks unchanged.

| Commit | Seed | Workload | Cluster | Cores | Programs | Faults | Moves | Outputs | Effects | Worst stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 2733040a† | 203101 | long, 130 s | embedded | crowded | 16 | 186 | 324 | 161,688 | 2,777 | 3.4 s |
| 2733040a† | 203102 | hurried, 130 s | replicated | crowded | 16 | 144 | 227 | 114,584 | 1,990 | 10.3 s |
| 2733040a† | 203103 | long, 130 s | embedded, power cuts | crowded | 14 | 157 | 296 | 71,073 | 1,215 | 16.1 s |
| 2733040a† | 203104 | hurried, 150 s, no drizzle or pauses | embedded | quiet | 14 | 46 | 154 | 168,743 | 2,926 | 0.3 s |
| 2a0953bd | 203105 | hurried, 130 s, no drizzle | embedded, TLS | crowded | 14 | 47 | 158 | 104,397 | 1,791 | 5.2 s |
| 2a0953bd | 203106 | long, 150 s | replicated | quiet | 14 | 196 | 300 | 182,643 | 3,163 | 1.1 s |
| f3f600a6 | 203108 | long, 150 s | replicated, power cuts | quiet | 14 | 145 | 241 | 142,026 | 2,467 | 3.7 s |
| f3f600a6 | 203109 | storm, 150 s | embedded | crowded | 12 | 167 | 256 | 196,295 | 793 | 6.5 s |
| bca94e74 | 203110 | long, 120 s | embedded, power cuts | crowded | 14 | 180 | 310 | 98,811 | 1,704 | 5.6 s |
| bca94e74 | 203111 | hurried, 130 s | replicated | quiet | 14 | 180 | 309 | 137,646 | 2,359 | 1.1 s |

All passed at the first try, and every heap was intact. Faults are as the recorder counts them. By the runs without it, about two in three are the drizzle's moves and killed workers.

In two storms a program was live, on an executor that no fault had hit, and its user still waited:

- **10.3 s in 203102.** Other programs woke on that executor meanwhile. The wait ended 40 ms after a neighbour was told to move, by the first such command in 23 s.
- **16.1 s in 203103.** Three executors called themselves overloaded, and sampled threads of workers waited a second for each 10 ms that they ran. The wait ended 0.2 s after a round of moves began.

Starvation is the likelier cause: workers run at a niceness of 10, and a capture's jobs at 15. But a lost wake-up, which a move happens to mend, would look the same, and the last check had one such stall too.
Reading the reply slot, the ticks and the task queue showed none, and the watchdog polls a worker that owes an answer every 50 ms. The quiet storms had no such stall. 203104 was run to look for one, with no drizzle to hide it.
The worst stall of 203110 was a backlog: that user met no gap of 3 s.
An attempt to cause one with 24 busy loops and no faults (203107) gave only 0.75 s. The kernel shares cores by session here, so those loops starved nobody, and that run shows nothing.

## Lines and merges

Reading them found no bug. The cases that were followed: a page that turns to zeros or leaves the shadow, a failed scan, a new base, a page that is both compressed and copied again,
lines in a part of a layer that has yet to arrive, and a merge in parts with two memories. Each page is checked against its sum after its lines are applied, so a mistake would be refused and not run.

The tests had never been seen to fail. They can:

| Sabotage | Test that failed |
|---|---|
| Lines are never given up, or always | `lines_that_save_little_are_only_tried_now_and_then` |
| A merge copies blocks unverified | `a_merge_in_parts_refuses_a_flipped_bit_unless_it_has_no_need_of_it` |
| The shadow is not brought up to date (in the same build as the last) | `pages_that_keep_changing_are_stored_as_lines_…` and the oracle |

Then three Python guests and their forks ran beside native twins. Each had a buffer of 8 MB, 10 MB in `/workspace` and 1 MB in `/tmp`. A step changes a few bytes of hot pages, sometimes zeroes a page,
rewrites much more or truncates a file, and answers with a checksum of what it read. A hash covers the buffer, 3,000 objects and both files. One guest napped for long enough to be put away, and eviction was turned on.
The faults were kills of one and two executors, pauses, moves, forks, flipped bits in every cached file, and the emptying of one executor or of all four at once.

| Commit | Seed | Cluster | Checkpoints | Faults and forks | Of those, all holders lost | Steps | Hashes | Wrong |
|---|---|---|---|---|---|---|---|---|
| 2733040a† | 5 | embedded | every 2.5 s | 35 | 4 | 9,913 | 45 | 0 |
| 2a0953bd | 6 | replicated | default | 38 | 4 | 11,425 | 49 | 0 |
| bca94e74 | 7 | embedded | every 2.5 s | 29 | 3 | 8,569 | 40 | 0 |

Layers with lines were not counted, but every incarnation begins with 16 captures that use them. Two earlier runs have no verdict:

- Seed 1 had other files than its twin before any fault. **Python's unbuffered `write` moves at most 64 KiB,** and the guest ignored the count. POSIX allows that, though Linux does not do it to files. `docs/workspace.md` now says so.
- Seed 3 had larger heaps, and was stopped for want of disk after 15 faults, with every answer right until then.

## Clusters that 0.3.0 wrote

This is [the same drill](promise-check-with-holders.md#clusters-that-030-wrote). A cold one is killed again once it is up, and its executors are emptied before any sleeper wakes.

| Commit | Cluster | Result |
|---|---|---|
| 2733040a† | embedded | held, 396 answers |
| 2733040a† | replicated, cold | held, 476 answers |
| f3f600a6 | replicated | held, 469 answers |
| bca94e74 | embedded, cold | held, 414 answers |

## Reproductions of earlier bugs

58 scripts were run, with their disks in memory: 22 at 2733040a†, 34 at 2a0953bd and 2 at f3f600a6. They are all those about lifecycles (12), disks (6) and operators' mistakes (6), and some about
executors (9), the store (9), anchors (7), partitions (6) and others (3). 54 held at once. The rest:

| Script | What happened | Then |
|---|---|---|
| `failover_waits_for_a_journal_node_that_has_no_entries` | **Broken:** a user waited 47 s. The restarted journal node's JVM took 43 s to log its first line and never listened, so only one of three was up. The metadata nodes, which no fault had hit, stopped answering too. Two more clusters had just been started on those cores. | Repeated once, unchanged and on the same build, on quiet cores. The JVM took 2.5 s, the stall was 3.8 s, and it held. |
| `green_though_the_store_has_marked_an_object_lost` | No verdict. It waits for the lost layer to come back under its old name, but a repair now writes it with a new tag. The logs show the repair 1.1 s after the loss was found. | A copy that ignores the tag held. |
| `last_good_copy_is_deleted_when_descriptors_run_out` | No verdict. It deletes the store's layers as soon as the program sleeps, and none had been uploaded yet. | A copy that waits for the upload held. |
| `bad_block_on_one_metadata_node_deletes_checkpoints` | No verdict. It raced another script to build their guest. | It held. |

## Not covered

- Any commit after bca94e74, which leaves out a change to how long gathered output waits for a tick (862c584d). **Repeat this check on the release.**
- Large heaps and workspaces, storms of more than 16 programs or three minutes, zones, five journal copies and S3.
- Names, tickets, tokens, join tokens, alarms, users who resume, upgrades under faults and the collection of modules. The recorder knows none of them.
- Python and TypeScript programs that 0.3.0 started, the scripts about security, and nearly all those about guests.
