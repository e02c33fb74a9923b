# A quick and steady CI

2027-01-08

**The problem.** CI took 25 minutes on 32 cores, and three of its last eight runs failed, each on one or two tests of real processes.
One failure in 760 such tests is enough for that. No log of a run had been kept, so the only other "before" is from reading the code:
Clippy ran first and alone, `cargo test` ran 31 binaries in turn, and the scripts of known issues then took 370 s, of which 280 s could not fail the build.

## Before and after

`.ci/run` in a clean clone on 32 cores. Cargo's registry, and the caches of Go, Maven, pip and npm, were warm.

| Commit | Machine | Build | Tests | In all | Outcome |
|---|---|---|---|---|---|
| a806958 | Quiet | | | 1,515 s | 1,549 tests passed |
| 7d9a31e, or just after | Others at work, load average up to 290 | 476 s | 583 s | 1,059 s | 3 of 1,678 failed |
| b00015d | The same, up to 410 | 293 s | 461 s | 754 s | 1,669 passed, and 16 were not run |
| **d231fed** | Quiet | 143 s | 403 s | **547 s** | 1,685 passed |

None of those failures was a race with the machine, and each was mended at its cause:

- The store's generation was written at the newest level that the build knew, so the test of a roll back failed. That was a bug in the product.
- TypeScript's memory took a step, which was [another](bugs/dropped-answers-delay-the-collector.md).
- One fixed issue's name is the end of another's. The runner matched by part of a name, so two tests ran one script into one folder.
- A test that needs two slots had joined a group. If it is a group's next test and only one slot is free, nextest runs no more of that group, and ends with an error.

At d231fed, `make check` took 57 s when built, for 1,273 tests.

**On two cores.** The tests of d231fed ran as 16 slices side by side, each confined to two cores of its own and so with two slots. All 1,685 passed. The slices took 298 to 627 s, and
117 minutes together, which overstates one run since each slice makes the shared builds again. The build itself was not run on two cores.

**How the rest was measured.** The suite ran in parts, on 8 cores of a machine whose other 24 were busy compiling. So these are CPU seconds, of single runs,
and elapsed times say little. `.ci/isolate` counts the CPU time of a test and all its nodes.

## Where the time goes

| Part | Tests | CPU seconds | Mostly |
|---|---|---|---|
| Compiling our crates and their tests | | 1,100 to 1,350 | |
| `languages` | 57 | 4,550 | Cranelift, at 60 s for one Python module |
| `faults` | 90 | 1,630, before the changes to the JVMs | JVMs starting |
| `store_node`, `journal_nodes`, `metadata_nodes` | 83 | 1,640 | The same |
| `security`, `local_cluster`, `visibility`, `run`, `s3` | 77 | 1,530 | The same |
| `interface` | 55 | About 650 | The same |
| Fixed issues, the browser, the format roll | 11 | 850 | |
| The simulation | 36 | 710 | |
| All other crates | 1,218 | About 600 | The runtime's guests |

The tests add up to about 12,000 s, or 6.3 minutes of 32 cores. The rest of the 25 minutes was the build, and idle cores.

## What each change gains

| Change | By itself |
|---|---|
| One queue, the longest tests first | No binary ends alone with its slowest test. Not measured apart. |
| Scripts of open bugs run nightly, and those of fixed ones in the queue | 370 s of elapsed time become 400 CPU seconds. |
| Clippy, packages and Go's caches beside the build | 200 CPU seconds of Go and 300 or so of Clippy leave the critical path. |
| Python's Rust extensions beside the build | 300 CPU seconds, one crate after another, which made one test take 412 s. |
| A memo of the compiler's answers | 23 to 3 CPU seconds for a test with the Go harness. About 150 tests deploy that or the probe. |
| Go is asked once per run whether a guest is up to date | On a full machine, tests with 5 s of CPU had taken 100 s, waiting for that lock. |
| JVMs without their second compiler | A replicated cluster's start and 8 s of idling: 33 to 25 CPU seconds. |
| An archive of the JVMs' classes | The same: 25 to 19. Making it costs 53, beside the first tests. About 130 tests start JVMs. |
| `once_per_run` for Python's shared builds | With a process for each test, 7 differential tests would cost 80 s each, and 3 tests of libraries 220 s each. |
| The next format's build is not optimised | The whole test now costs 272 CPU seconds. The optimised build was not measured apart. |

The memo and the stop points are Cargo features that only tests turn on, and a release build with either does not compile.

## What failed, and wrong guesses

- **The simulation was thought to be a third of the cost.** It is 6%.
- **A release build compiles a guest no faster:** 61.6 CPU seconds against 62.3. All of it is Cranelift, which tests already optimise.
- **20 tests on 8 cores starved every build.** Linux shares cores out among sessions first, and each node starts a session. So all the tests
  together, with their compilers and their simulated users, got as much as one JVM. A job of 13 CPU seconds took 116 s. Each test now has a session.
  For the same reason `nice` cannot protect a cluster, so tests of failure detection get cores by affinity.
  Even so, 130 of 131 tests passed. The other reported no victim of a kill, probably since the lab's `ps` has a limit of 1 s, which is unchanged.
- **A private tmpfs for each test** would hide its cluster from the port registry of tests that share the host's network. Folders in `/dev/shm` do not.
- **The first scenario for two short links passed with the bug put back,** though it reached its mark. The anchor was absent for so long that the history excused
  the repeat. In the second try, the first link lasted 5.0 s, and so was not short. Now 3 of 24 seeds show the bug. A mark is no substitute for breaking the code once.

| Not done | Why |
|---|---|
| Wasmtime's cache of compiled functions | The largest gain that is left, since interpreters differ mostly in their data. But the confined compiler may open no file. |
| The memo for modules over 32 MiB | Few are deployed twice, and each would leave hundreds of megabytes. |
| Deleting the port registry and `Loopback` | The first is for users of `driftwood up`. Both also serve `cargo test`, and machines that allow no namespaces. |
| No network for `languages` | Its tests run pip and npm as a user's build does. Not all their indirect dependencies are locked. |
| Tests named `expected_failure_*` only at night | Several also assert things that must hold, and all are cheap. `make nightly` adds that each must show its bug. |
| A stop point for the flood on a metadata node | The window is inside ZooKeeper. |

## Fault tests whose timing or set-up changed

[An independent review](review-of-the-tests.md) then gave six more tests the shipped timeouts, and locked all packages.

No seed, workload or limit of the checker changed, but for the two regression seeds below.

**Every test but those of the simulation, the runtime and the transform** has its own session and process namespace, and a network of only loopback.
`languages`, the fixed issues and the format roll keep the host's network. JVMs run with `-XX:TieredStopAtLevel=1` and an archive of classes.
On 16 cores or more, a test is kept off the cores that are set aside.

**Folders are in memory,** except for the tests that keep the host's network, `faults::{cold_pages, disks, memory, mounts, shared_disk}`,
`store_node::{damage, full, repair, syncs}`, and the crates `checkpoint` and `image`. A sync there takes no time, so windows around one are narrower.

**Every lab cluster** gets the machine code of a module of 1 to 32 MiB from the memo, after the first has compiled it. It evicts after 5 s instead of 250 ms, also
for a cut-off journal, and neither rebalances nor sheds for want of CPU. Tests that pause an executor in `languages::{streams, workloads}` therefore stall for 5 s of
the 30 that are allowed. Assertions of an exact epoch in `cold_pages`, `memory`, `moves` and `interface` no longer show that a heartbeat was on time.

**These keep the shipped timeouts and rebalancing,** on three cores of their own:

- `faults::gate`, `faults::partitions` and `faults::zombies`, all of each.
- `smoke::the_smoke_workload_breaks_no_promise_on_{embedded,replicated}_stores`
- `misbehaviour::hostile_guests_harm_no_neighbour_through_a_failover_and_a_drain_and_can_be_stopped`
- `moves::an_executor_that_comes_back_empty_is_given_its_share`
- `stores::an_executor_fails_over_while_any_one_store_node_or_the_leader_is_paused_or_dead`
- `workers::a_guest_that_cannot_be_interrupted_holds_up_no_neighbour_and_can_be_stopped`
- `connection_floods::{requests,handshakes}_that_never_end_…`

The scripts of fixed issues keep them too, with two slots each and no cores of their own.

| Rewritten | Before | Now |
|---|---|---|
| `a_program_survives_the_death_of_the_executor_that_is_replaying_it` | Killed new owners until three had served nobody. | Kills four, stopped before or after their replay. The third executor is drained until then, and must end up with the program. |
| `a_program_survives_a_crash_that_leaves_half_a_checkpoint_in_the_store` | Polled for the store's temporary file, and paused its writer. | Stops the executor once the layer is stored, and turns that into half a temporary file. The window itself is inside `object_store`. A new test leaves the layer whole. |
| `a_program_that_has_moved_out_of_its_anchors_reach_moves_back` | Seed 43010248, and a scenario. | The scenario, in which programs must be seen to come back. |
| `an_effect_stays_on_an_anchor_that_has_come_back_after_two_short_links` | Seed 49001646. | 24 seeds of a new scenario. |
| Other scenarios of one fault or one partition | No violation. | Also, a quarter of the seeds must reach the scenario's case. |
| The format roll | Its newer nodes were optimised. | They are not, and so are slower. |
