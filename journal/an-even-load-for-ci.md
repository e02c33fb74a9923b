# An even load for CI

2027-01-08

**The problem.** CI failed twice running, each time on one test of about 2,000, after the same commit had passed by hand. [Mending such tests one at a time](tests-that-failed-now-and-then.md) had not converged.

## The second failure

The script of a failover during a store outage could not parse an answer of the API. The answer itself was lost, so the cause is inferred.

| Guess | Experiment | Result |
|---|---|---|
| A read-only store upsets custody or the lease | 642 reads of the API during the 80 s outage | All were answered, the slowest in 0.49 s, in one term |
| Another test took its port | Reading | The script makes a network of its own |
| Slow syncs cost the leader its lease | `strace` added 0.8 s to each of the controller's syncs | It stayed in term 1 |
| **Slow syncs fail the read itself** | The same | Every read got a 503. With 0.3 s, each took 0.9 s and succeeded |

Each read confirms the leadership with a commit, which is three syncs in the embedded store. After 2 s the leader answers `unavailable`, which the reference says to ask again for.
The command line does, for 30 s. The script did not. It ran on the real disk, straight after the build and beside twelve compiles.
The product is unchanged, so a disk that always needs over 0.7 s for a sync leaves the API of an embedded cluster unusable.

Scripts now ask through the command line, and wait while a program has no executor. One that fails prints its traceback and the ends of its nodes' logs.

## The load came in waves

Priorities alone ordered the queue. So twelve compiles came first, and then some twenty tests with nine JVMs each, on 26 cores.
One such test of `security` took 65 s in that wave, and a like one 19 s after it. Promises have fixed limits, so the worst wave sets the risk.

| Change | Why |
|---|---|
| Every test is in a group, and the groups run side by side | At most six ordinary tests start JVMs at once, and six compile |
| `languages`, the format roll and seven of the eight scripts keep their folders in memory | Their builds no longer hold up others' syncs, nor does the disk hold up theirs. The eighth stays, since an executor would count mapped files in memory as its own |
| The build is flushed before the first test, and clusters on the disk go last in their groups | The same |
| The JVMs' archive of classes is made before the queue | Tests of JVMs now begin at once |
| Each node of a script has a session | Linux shares cores among sessions, so sixteen nodes with the shipped timeouts had one share between them |
| The lab asks again when a command is refused because executors are overloaded | A lag of 40 ms is enough for that, and most callers took it for a failure |

No change was measured by itself: failures are too rare, and the machine was never quiet.

## Finding races without load

Loops at CI's own load had shown nothing, and starved cores show mostly starvation. `crates/lab/stalls.py` instead freezes each node at random.

| Run | Tests | Failures |
|---|---|---|
| All but the simulation, the runtime and the transform, 16 at a time on 16 shared cores, at a load average of about 300 | 1,744 | 1, from a fixture that was changed during the run |
| Stalls of up to 0.3 s, about once a second | 84 | 0 |
| Stalls of up to 1.5 s, about every 4 s | 220 | 2 |
| The same about every 8 s, in tests of JVMs | 128 | 0 |
| Up to 0.25 s, five times a second, in tests of single crates | 893 | 0 |
| Up to 0.12 s, three times a second, in comparisons with Node.js and CPython | 10 | 0 |
| Up to 0.6 s, about every 15 s, mostly with the shipped timeouts | 32 | 4 |

So a stall must be longer than one of the system's own timeouts to change anything.

| Test | Cause | Now |
|---|---|---|
| `a_program_whose_journal_is_corrupt…`, and by reading two tests of a corrupt layer | They killed both executors and waited for the seal. A leader that was just paused for 0.7 s trusts no dropped connection, and later evicts nobody whose programs have nowhere to go. That is by design | The owner is killed, and its heir is stopped as it is given the program, and then killed |
| `a_long_sleeper_is_on_no_executor…`, and by reading two tests of `status` | One look at `status` found an anchor that had been silent for 0.3 s | That look leaves out nodes that are suspect or overloaded, and nothing else |

Reading every test beforehand had predicted the second only for overload, and the first not at all.

The last four failed because a stall of over 250 ms evicts an executor, as it should: both tests of `partitions`, `an_executor_that_comes_back_empty…` and `handshakes_that_never_end…`.
They are unchanged. Only their own cores protect them, so they remain the likeliest to fail.

| Not done | Why |
|---|---|
| Compiles at the lowest priority, in a session of their own | A deploy has 300 s, and would starve. A session's share is spread over its threads, so a compile on every core already gives way |
| No network for `languages` | One test fetches pydantic-core's source, and Go fetches modules that are not in its cache |
