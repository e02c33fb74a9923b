# Did any test get weaker? An independent review

2027-01-08

It checked [the list of changed fault tests](a-quick-and-steady-ci.md) against the changes since 0.3.0, and looked at every test that pauses a node or asserts an epoch.

## Weaker, and now as strict as before

Eviction after 5 s and no rebalancing mostly harm tests which assert that *nothing* happens. These six have the shipped settings again.

| Test | What it had stopped showing |
|---|---|
| `an_anchor_that_is_only_paused_closes_nothing` | Its pause of 3 s was chosen to outlast an executor's eviction, and no longer did. |
| `with_two_bookies_dead_output_stops_and_nothing_resets_…` | That an outage which all executors share evicts none. It could end before the 5 s. |
| `killing_a_drained_executor_moves_nobody` | That the rebalancer puts nothing back on the emptiest executor. |
| `an_executor_that_is_told_to_end_hands_its_programs_over_first` | That it is heard from throughout. |
| `a_program_that_outgrows_every_executor_fails_alone_…` | That its neighbours' executor stays on time. |
| `a_heap_that_has_left_memory_is_whole_when_it_is_read` | That reading cold pages gets nobody evicted. |

Two skips in `socket_owner.rs` were silent under `.ci/run`, and now fail there.

## Scenarios, with their bugs put back

Executors now tell anchors when a program has left (`Absent`). That changed what two scenarios show.

| Scenario | Code | Seeds that stall |
|---|---|---|
| `MovesOutOfReach` | Without `Absent` | 0 of 24 |
| | Without the rule of half the executors | 0 of 24 |
| | Without both, which is the old bug | 17 of 24 |
| `OneGoodRelayAmongMany` | As it is | 0 of 4 |
| | Without `Absent` | 4 of 4 |
| `OneGoodRelayAndASilentOwner` | As it is | 4 of 4 |
| | With no limit of three relays | 0 of 4 |

So `MovesOutOfReach` catches its bug, but either cure hides the loss of the other. Each has unit tests of its own.

**The expected failure of the three relays looked fixed, and is not.** The first guess was the change to anchors' lists of all programs. It was `Absent`, which an owner that is
cut off does not send. The old scenario is now an ordinary test. The expected failure plays the new one, and the README keeps a narrower line.

`traps_amid_corruption_…` excused any number of seeds on the cluster's own word that no good copy was left, as the expected failure before it did. 4 of 48 end so, and over 12 now fail it.

## As strict, by reading

- **The death of a replaying executor** now strikes at both ends of the replay for certain. Before, it counted any kill before the first answer.
- **Half a checkpoint** leaves the same name and a truncated file, with the writer dead before it reports. It would not notice a store that stopped writing under a temporary name, as the old test would have.
- **Folders in memory** narrow the time in which a random kill meets a sync. A killed process loses no unsynced write on a disk either, and the tests of syncs and damage stay on one.
- **Pauses in `languages`** still strike: the smoke workload's lasts 8 s, and `streams` waits for the failover.
- **The verdict of loss.** The deleted tests were of the witness, or of moments before a verdict that no longer exists. Those that expected `diverged` now expect `recovering` and the same report.
- **Ticks.** The executor's `guest.wat` opts out. The transform's tests and `a_guest_that_makes_no_call_is_saved_while_it_computes` have them.
- **Nothing that could fail has left `make test`.** The scripts of open bugs could not fail it. Every test function that is gone was renamed, or went with the verdict or with the fixtures of messages.

## Gaps that were closed

**The lab's limit of 1 s on `ps`** is there so that a fault does not wait for a leader. On a busy machine it left the lab with no placement, and so with no victim.
It now applies only once the workload has harmed a controller or a metadata node. A longer limit would have made faults late in an election.

**Packages.** Five of seven lists of Python packages named only direct dependencies, and the TypeScript template had no lock. `make packages` now fetches about 100 wheels and six locks' worth
of npm packages in 75 CPU seconds, beside the build, and tests' pip and npm are offline. Constraints alone were rejected: they let an unlisted package in without a word.
One test still downloads the source of `pydantic-core`, at a fixed version and with no dependencies.
