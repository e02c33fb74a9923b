# The leader in parts, and one placer

## The problem

`Cluster` had 43 fields, and its methods were spread over 41 files, each of which could change everything. Nine indexes of programs were kept in step by hand, and a lookup panicked if one was not.
Seven places chose a destination, each from its own mix of six overlapping predicates. An independent review found this by reading, and the journal has its fruits, such as
[standbys that swap back and forth](bugs/standbys-swap-back-and-forth.md). Two standbys, sleepers without an executor and warm followers would each have had to touch most of those files.

| In `controller/src/cluster`, without tests | 0.3.0 | Now |
|---|---|---|
| Fields of `Cluster` | 43 | 25 |
| Files with `impl Cluster` | 41 | 23, of which 5 are the audit's |
| Lines in those `impl`s | 5,644 | 4,108 |
| Lookups that can panic | 286 | 43, of which 39 are the audit's |
| Places that choose an executor | 9, with starts and forks | 1 |
| All lines | 8,982 | 11,129 |

Lookups are counted by a search for indexing into the leader's maps, the accessors that unwrap, and `expect`. The review's 141 counted fewer kinds. The four outside the audit assert an order of events, such as that
only the evicted are sealed. "Now" includes other work of the same time, on children, secrets, held forks and custody of the store. The split itself also added lines: accessors, and arguments that `self` used to carry.

## Indexes are derived

| Option | |
|---|---|
| A method for each change, which updates the indexes that it touches | It is the old design behind a wall. The owner is the open span of a history, which upgrades, forks and the audit all edit, so each needs a method, and each method can forget an index. |
| Hand out `&mut Program`, and check the indexes in tests | Nothing stops the next mistake. |
| Hand out a guard that compares a program's links before and after | Chosen. |

`Links` is the few words of a program that any index depends on. If they differ when the guard is dropped, the old ones are taken out of every index and the new ones put in, by one function.
The price is that a guard borrows the fleet until it is dropped, so `Fleet::change` with a closure is the usual form. Its speed was not measured apart.

## One placer

A policy returns a `Wish`: a program, a duty, and what the executor must be like. The six predicates became one scale, `Fitness`, and a wish names the worst that will do.

- **The program's replica and standby are asked first,** and the score is used only if neither will do. One minimum over all executors would be simpler, but a rack's 2,700 programs would then each walk 300 executors.
- **A wish says whether it may wait.** At first the limit on moves was to be part of the filter for all. But a drain would then pass over a busy standby, and download the checkpoint from the store.
  Nor can the limit always come after the choice: in an outage no race ends, so a race would wait for ever behind two others.
- **Standbys share the filter, and have a score of their own,** `Spread`. It has nothing in common with the score for running a program, and one struct for both would only be the two side by side.

### What became consistent

| | Before | Now |
|---|---|---|
| An executor that has refused a program | Rebalancing and `migrate --to` sent it there again. | No move goes there. |
| A program with nowhere to go | It ended each pass of a drain, so those after it stayed too. | Only it stays. |
| `migrate` | It had no limit. | It shares the limits of 4 moves to an executor and 16 from it, and waits its turn. |
| The limit of 16 | Only drains kept to it, and it counted races too. | Every planned move keeps to it, and it counts only those. |
| An executor that has given a program up | Only failovers avoided it. | It is the last choice for moves too. |
| A standby that lacks the module, or is cut off | Some moves and races preferred it. | It is scored like any other. |
| Refusals, `status`, `drain` and `migrate` | "every executor is overloaded", even if they were cut off. | They name the executors, and what rules each out. |

### Zones

An executor may name a zone. A standby goes to another zone, else another rack, and new programs break ties by their zone's load before their rack's. A rack's name means nothing outside its zone, so
executors that are given only `--zone` are not taken for one rack. Only executors have zones so far. The simulation has none.

## How it was checked

The simulation is deterministic, so a step that should change no behaviour can be held to that: the same seeds must give the same tally of some fifty kinds of event, and the same simulated time.

| Step | Seeds | |
|---|---|---|
| Derived indexes | 20 | the same tally |
| Policies and the placer | 240, fresh | no failure; a change was meant, so the tallies were not compared |
| Membership, anchors, settings, keys, apps, events, commits | those 240 | the same tally |
| Housekeeping and secrets | 240, fresh | the same tally |

No test of the controller had to change what it expects.

## What is left

- **The audit** still works on the whole `Cluster`, through the other parts' public methods. It is to be deleted, so it was not split.
- **`Cluster` does more than route** in `commands.rs`, `goals.rs`, `upgrades.rs`, `forks.rs`, `children.rs` and `program.rs`, which check requests and order their steps. `views.rs` and `problems.rs` only read.
- **Most fields of `Program` and `Executor` are public.** The guard protects the indexes, and not the order of a program's steps.
- **A second standby** is one more field in `Links`. `Spread` must then measure nearness to the first as well as to the owner, and `head_starts` must offer the readier.
- **A sleeper without an executor** is a program with no links, and is in no index. It needs a state in `views.rs`, and a wish to wake it, which `recovery::owner` nearly is.
- **Warm followers** need `Fleet::add_program` and `remove_program` to be fed from the records as they change. `Fleet` does no I/O and sends no orders, so it can live on a follower.
- **Scans of all programs** on the deciding thread all go through `Fleet::programs`: housekeeping's round, `status`, `ps`, the audit's listing, and a new leader's retirements. Counts for `status` can be derived as the indexes are.
