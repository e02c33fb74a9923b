# Tests that failed now and then, and tests that had become weaker

2027-01-08. CI runs every test once, with no retry, so one race can stop a release. An independent review read the process tests of holders, paging, long sleepers and resuming, and ran them in loops.

## How to find a race

| Load | Runs | Failures |
|---|---|---|
| 5 tests at a time on 8 cores | about 670 | 0 |
| 12 at a time on 2 cores, beside builds | about 500 | 5, of three causes |

So loops at CI's own load show nothing, and a test that has passed ten times may still have a race. Reading had predicted none of the three. It found three others, which are fixed but were never seen to fail.

| Test | Cause | What was wrong |
|---|---|---|
| `an_emptied_store_gets_back_its_sleepers_modules_and_machine_code` | A check read a module's machine code, the store was emptied, and the check then read the module. It put back only that, and listings do not look for code | The system. The module is now read first |
| `a_live_program_that_needs_a_bad_page…` | The damage was found before the program ran, and no lineage did without that layer. It rightly waited for a good copy | The test, which knew only two outcomes |
| `a_sleeper_is_woken_to_learn_that_its_anchor_has_died` | Probably the harness took over 5 s to start, so the lab's user had moved to the other anchor, and the kill hit nobody. The times in the log fit, and 68 users whose anchor was killed on purpose were all noticed | The lab. A user now stays until its first greeting |

Two more failed once each with 12 tests on 3 busy cores, and are unchanged. The chat page's deploy took over 300 s.
`a_metadata_node_with_an_old_disk_and_one_that_lags_lose_nothing` restarts two JVMs while there is no quorum, which took 34 s where users wait 30 s. In CI the whole test takes 19 to 24 s.

The script of an overloaded executor takes up to 221 s. Its limit is 840 s, and not the 280 s that open issues get.

## Tests that had lost strength

Each new test below that guards one safeguard was seen to fail without it.

| Was | Now |
|---|---|
| Slow audits no longer scattered a chain over disks | They do again. Seed 25 lost a file, because the fake executor vouched for a copy that it lacked, which a real one does not |
| The emptied store's test wrote the old object over the repaired one, and compared no layer | It compares the module's plaintext, and then restores every program from the store alone |
| No test that only unlisted modules are deleted, or that a large draft is verified off the I/O thread | Both have one |
| No test of a refused `retry`, or of reading back a checkpoint that was replaced | Three tests |
| Two scripts, of an executor with no descriptors and of a green `status` with a lost layer, no longer fitted | They are process tests, of 3 s and 15 s |
| The chat page's test had lost the check that a quiet connection keeps its socket | The client's test has it. This one was not seen to fail |
| An executor's first standbys were exactly 12 | **Not restored.** They are 12 to 18, since a second standby may become the first. The test now also demands that every executor stands by for 72 programs, give or take two |
| A hung disk had at most two checks | **Not restored.** Four is now the system's limit |

The changed tests of store nodes' repair and racks, and of the templates, were as strict as before. In the script of a failover during a store outage, a request before the fault had to be answered in 5 s, which nothing promises.
It now gets 30 s, and the answer after the fault is checked, which it was not.

## A random test against the kernel

The workspace's comparison with Linux failed once in a full run, for `rename("c/a/", "c")` where `c/a` is a link. That is wrong twice: for its slash, and because the target holds the source.
We answer `ENOTDIR`, which from memory is what older kernels do, and Linux 7.3 answers `ENOTEMPTY`. The test now accepts that one pair, which an independent review checked.

## `dev` deployed edits that it should have passed on

Its tests for Python and TypeScript failed together, because `dev` compared the app's whole view, which had gained counts of programs. With that fixed, Python's failed again, for a second reason.
Six builds of one Python project gave two different modules. A correction to the C library knew one function as both `lseek` and `__lseek`, and took whichever a hash map gave first. It now has one name, and the choice does not depend on the map.

## The unevenly slow journal

One more message from each anchor changed the course of every seed, and seed 99 of `a_journal_that_is_slow_for_all_but_unevenly_evicts_nobody` then evicted an executor.
The trial slows a request by up to 3 s. But the simulated bookie took that delay for each piece that it read, and an entry of 4 KB came in three. One log had two such bookies, and waited 5.8 s while the others committed.
That is evicted by design. In this trial a request is now slowed once. The crawling journal and the random faults are as they were, so they still have waits of over 5 s.

That left no trial with uneven waits of over 5 s, so the old fault is back as `a_stuttering_journal_evicts_only_an_executor_whose_log_lagged_alone_for_over_5_s`. It samples every log's wait by itself.
Such a lag is rare: 400 seeds had no eviction. With the detector's limit halved, two of its 130 seeds evicted, after 2.7 and 3.5 s, which fails it.
