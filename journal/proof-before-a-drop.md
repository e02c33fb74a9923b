# Proof before a drop

**The problem.** Deletion from the stores passed one gate, and rested on saved records. Memory and executors' files had a rule for each place, and those asked whether *some* checkpoint was good, or asked nothing.
[Programs were lost](bugs/the-last-good-copy-was-dropped.md).

**The rule.** A copy goes only on a reading of every byte that the *saved* history needs, made after the decision to drop. `Proof::cover`, in `executor/src/holder/proof.rs`, does that reading for sleep, a long sleep,
a full disk and an upgrade of code, and whenever the leader asks about an executor's files. The leader's checks of the store read each layer in the same way.

## Who proves a release

None of the losing designs was built. They were weighed on paper.

| Design | For | Against |
|---|---|---|
| The owner holds `Release` back until it has proof | The shortest time from proof to drop | A refusal needs a new message, and so a new format level. Without one, the leader keeps deferring the checkpoint that would end the wait. An owner is often left *because* its disk hangs or it cannot reach the store, and could then never prove anything. |
| A new `MayRelease` order to the owner | A clean refusal | The same level, and the same blind owner |
| The audit's cases, with one more kind of wait | No new part | A case reads every named layer from the store, one executor at a time, behind the scrub. No program could move in an outage of the store. |
| **The leader asks any holder, with the `Check` that exists** | It works at level 2, and with 0.4.0's executors. The destination's own files usually answer. The leader can call the move off, and say why. | The proof is older by one message |

A refusal is final for that attempt. The replica is abandoned, which lets the replacement of a damaged checkpoint be saved. A command gets the reason, and a policy tries again by itself.
So nothing waits for longer than 15 s, and a second for each 4 MiB. Shedding gets no exception: it goes on to the next largest program.

A holder's later base used to count as its copy of the latest checkpoint. That is so beside a sound copy in the store, but it cannot mend a bad one, so it does not count for a release.

## How a standby knows what is saved

The design was to send it the saved layers in `Outline`. Feeds are postcard, so that would have waited for level 3. But the outline already lists the captures for which no later checkpoint can stand in, for forks.
The owner adds the saved one to that list, and even a 0.4.0 standby obeys. The price is that a standby with a full disk keeps its files from a new base until that is saved.

## Long sleepers

No order of readings protects a program that has one copy. So its last holders keep their files while their caches are under half full, which leaves room for a failover, and have under 100,000 files, which bounds memory.
Nothing records who has them, so when damage is found, each executor is asked once before `status` calls the program lost. A drain does not wait for those files unless damage is known.

## What is not a copy

Parts in a holder's memory go without proof once the store has their checkpoint. They die with their process anyway, and the journal has what led to them. Keeping them until a leader had saved would let an outage of the metadata fill memory.
