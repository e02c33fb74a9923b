# Forking a program

*One part is overturned: a fork is now [held](held-programs.md) until it is released.*

2027-01-01

**The problem.** An operator wants a copy of a live program, without pausing it, and a way to rescue a conversation whose program has failed. `retry` only replays the same fatal input.

| Option | |
|---|---|
| `fork(2)` the worker | The child would exist only in memory until it had a checkpoint, on the parent's machine, and a failed or sleeping parent has no worker. |
| Rebuild the parent elsewhere, store a whole checkpoint for the child, then commit | Nothing is shared, so removing is simple. But the child waits for its heap to be compressed, stored twice and read back. |
| **Name the parent's past in the child's lineage** | One commit makes the child, and it starts as fast as a failover, on the parent's standby. The controller keeps the parent's layers and spans while any saved or unsaved record names them. |

Only the last was built. The child's first checkpoint is a whole one, and is written at once, so the sharing lasts only until that has become its fallback. A fork is not forked before it has a checkpoint,
so no history names more than one other program.

The parent's owner is asked how far its log is durable. Its last heartbeat would not do, as a user may have had an answer since.

The step from parent to child makes no record. It breaks every stream, and must come before the child attaches, which is before it may write anything. So it is repeated at the same chunk in every replay.

## Random numbers

Host entropy differs anyway, as each incarnation has a new key. To reseed a language's generator the guest must learn of the fork before it draws, and it may be waiting anywhere. A check after each wait
would cost every event a host call. So the SDKs' shared generators keep no state, and draw from the host each time. That is slower for a program that draws millions of numbers, which we have not measured.
Generators that a program makes for itself still repeat.

## Which wait a rescue goes back to

The last wait is often too late. A program may spoil its state, make a call, and fail whatever the answer. Going back to the user's last message is sometimes too far, since a timer can be the fatal input, long after
a turn that was acknowledged. So the executor tries the last waits in turn, as forks with no network, and takes the latest that comes to rest. A failure that takes more than a second of waiting to show is missed, and that fork fails too.

A trial also has no egress rules. At first it had, and under load a test's fork kept its parent's spoilt state. We take it that the guest had been interrupted between the fatal input and
its call, which looks like a wait. The fork then made the call afresh, waited for an answer that a trial never gets, and so seemed to have come to rest. Between turns it [has them again](bugs/rescue-went-back-too-far.md).

## Measured

Single runs of `benchmarks/changes.py forks`, with the tests' build, on a shared machine. The heap is 100 MB and compresses by a half.

| Forks, one after another | Load average | From the command to the fork's first answer | The longest wait of the parent's user |
|---|---|---|---|
| 10 | 60 | median 385 ms, worst 444 ms | 34 ms |
| 40 | 105 | median 429 ms, worst 809 ms | **303 ms**, against 110 ms in the 5 s before |
| 40, beside a chaos run | 85 | median 567 ms, **worst 2,777 ms** | **845 ms** |

The targets are 1 s and 100 ms for 100 forks, so both runs of 40 miss, and we have not found out how much of that is the machine's load. Every fork goes to the same executor, and each at once writes 50 MB to a store that here shares its disk
with the journal. The run of 100 has not been made.
