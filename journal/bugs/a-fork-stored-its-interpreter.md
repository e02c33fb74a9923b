# A fork or a rewind stored its whole interpreter

**Found by** [a run of 1,000 agents](../releases-at-full-size.md), in which `rollback --rewind` took 51 GB.

**Two wrong guesses.** That entry blamed a checkpoint of the fork that is left, which never runs. A review then blamed the layers that this fork pins on every holder, and proposed to have a rewind build on its own layers. The pins were [taken off the holders](what-a-rewind-left-had-no-owner.md), and nobody measured again.
With 30 agents, the rewind still added 1,504 MB, or 50 MB for each. A listing of one program's objects showed why: its usual base had 1.3 MB, and the one after the rewind 13.9 MB.

**Cause.** A base holds the pages that differ from the module's initial memory. A program that begins a new chain took every page instead, and an interpreter's initial memory is most of its heap. That base went to the store and to three executors. Every fork paid the same, and so did a program whose stored chain was lost.

**Fix.** The tracker knows which pages of the initial memory any layer has had, or the guest has written. A new base has those, and all that lie beyond it. If a scan for written pages fails, it takes every page, as before. No format changes.

**Tests.** `a_new_base_holds_every_page_that_has_left_the_baseline_and_no_other`, and the random sequences of `image/tests/image/oracle.rs`, which rebase and restore. The first was not run without the fix.

**Cost.** A byte for each page of the initial memory, and one more pass over a checkpoint's index at each restore.

## What `rollback --rewind` takes now

These are TypeScript agents of the template, from `benchmarks/upgrades` with the forgetful release, on four executors with the embedded stores. Each ran once. The sizes are of the cluster's whole folder, 40 s after the release and again once they had settled after the rollback.

| | Agents | The store grew by | Executors' files grew by | For each agent |
|---|---|---|---|---|
| Before this fix | 30 | 417 MB | 1,092 MB | 50 MB |
| After | 100 | 140 MB | -160 MB | -0.2 MB, of which the store 1.4 MB |

Holders give up the bad code's chain, so they need less than before. In samples 10 s apart the total never rose above where it began. 1,000 agents were not run, since they need over 13 GB before the rollback, on a disk that others shared. At this rate the store grows by 1.4 GB, where the aim was 5.1.

Within 20 s of `rm`, the store and the executors had no file of any program, and no object was under the old key. Idle executors' logs kept that for longer than this run waited. In a run with six programs, `key retire` succeeded about four and a half minutes after `rm`.
