# Admitting turns

2027-01-10

## The problem

An independent review found that at twice its capacity a cluster served next to no turn on time, and refused none. With users who retried, it had not recovered 100 s after a spike. One app's 300 answers took another's p99 from 42 ms to 11 s.
Accepted input may not be dropped. But a [turn](turns.md) that has not begun can wait, and a request that no program has heard of can be refused.

## Where an input waits

Only the chosen options were built.

| A request | |
|---|---|
| The ping carries a level, and anchors refuse while it is high | A ping is a second old, and a turn lasts for two. All anchors would open and close together. It cannot be fair by app, and would refuse requests that only join a turn. |
| It is announced, and the executor sends a refusal back | No extra round trip. But the refusal is true only if no earlier worker of that incarnation has had the stream, and a hung executor refuses nothing. |
| The anchor asks for every request | Simple, and costs an idle cluster a round trip between zones for each. |
| **The anchor asks once the executor has said so** | It says so from a load of 0.5, at any shortage or quota, and as soon as one turn waits. The stream has not been announced, so the anchor alone can promise that nothing has arrived. |

Requests that cross that notice are announced. They wait in the worker, at the head of the line.

| A message | |
|---|---|
| At the anchor | 300 messages in 2 ms would all cross the notice. A resuming user's bytes begin anywhere in a frame, so the anchor cannot even find its messages. |
| In the incarnation | It would guess what is a message and whether the program is idle. |
| **In the worker, which asks for every turn** | Exact, for one exchange with the executor in each turn. What waits is not acknowledged, so a crash or a move needs no new code. |

A sleeper drops the frame and stays asleep, since its wake attaches again. It is woken for an alarm, because its one timer may be the alarm's or the guest's own.

Three things must not wait behind a message.

- **A pong.** Python's `websockets` closes a connection whose pong is 20 s late, and the message would be lost with it. Letting the message in when a pong comes would admit every waiting user each 20 s, whatever the capacity. So the host answers the ping at once, by a record of its own. Copying the user's pong ahead [was not enough](bugs/waiting-message-was-lost-to-a-ping-timeout.md).
- **A parent's call or a claim,** since a program takes a lower serial for a repeat. They bring the requests before them in.
- **Speech.** Each piece is a turn. A message within 150 ms of the last, or beside a busy raw connection, goes on with what was admitted. Under a quota it does not, or a client in a tight loop would escape it.

## When there is room

"While the load is under 1" lets a burst in whole, since a turn shows in the load only after 100 ms, or after its model's first token. A fixed number of places fits one kind of turn only. So:

- Each new turn is charged what its app's last turns used, or its present ones if that is more. The charge fades as the load catches up, and a turn that ends gives as much back.
- A burst begins with four turns for each core and 100 ms, and grows from there. An app's last turns may have been a hundred times cheaper.
- A turn that has used no core for a second holds no place.
- One turn for each core may always run, not counting those that have computed for 10 s. That keeps an executor alive whatever is short.
- An app that would stay under nine tenths of an equal share does not wait at all.

In the state machine's test, a burst of turns a hundred times dearer than the last first reached 5.5 cores of 4, when the charge came from averages. With the last sample's raw figure it stays under 5.2.
Where models take 700 ms to begin, chance decides how many admitted turns stream at once, and the peak is 5.0.

The line is first in, first out until its oldest has waited 1.5 s. Turning it round as soon as it has not been empty for a while would starve turns that could still be on time, in the ordinary busy periods below the capacity.
A user who comes back within 2 s of a refusal keeps its age, or retries would be the newest, and take the places of first tries.

## Where the load is 1

The first guess, a wait of 5 ms for each turn on a core, was badly wrong. A busier executor works in larger batches, so the Go harness filled four cores at under half of its capacity.
These are steps of 10 s at 160 to 200% of the capacity, over HTTP, on one executor of four cores. Each ran once, on leased cores of a machine whose other cores were busy.

| The load is 1 at a wait of | Go: good turns a second | p99 | Python: good turns a second | p99 |
|---|---|---|---|---|
| 5 ms | 43 to 47 | 55 ms | 14 to 17 | 79 to 91 ms |
| 10 ms | | | 11 | 100 ms |
| 13 ms | 57 | 138 ms | | |
| 16 ms | 61 | 191 ms | 16 | 110 ms |
| 22 to 24 ms | 69 | 275 ms | 18 | 182 ms |
| 29 ms | 83 | 1,259 ms | | |
| 34 ms | | | 23 | 229 ms |

The first row is from another run than the rest. No one value is best for both: Go's tail breaks where Python's median has hardly moved. 24 ms is between them.
The factor now begins at 0.8, and is linear up to about 50 ms, so that the load still rises visibly between half of the capacity and all of it.

Since turns wait once the load is 1, the load would never say more. So it also counts what the turns that came in the last 4 s and still wait would need, and older ones as work for a minute. Retries swell that, so only its logarithm counts.
Leaving retries out was tried first. Then the load fell from 2.6 to 1.45 as the offered load doubled, since nearly every program had just been refused.

## Before and after

The Go harness ran over HTTP on one executor of four cores, with 1,400 programs, in steps of 12 s. Each build ran once, one after the other on the same cores. The new one stood for the final threshold by letting turns wait from 1.1 on a scale that is 1 at 16 ms.

| Offered, turns a second | Before: good | p99 | After: good | p99 | Tries refused | Slowest 503 |
|---|---|---|---|---|---|---|
| 59 | 59 | 60 ms | 59 | 191 ms | 0 | |
| 82 | 77 | 1,660 ms | 82 | 380 ms | 0 | |
| 103 | 89 | 2,754 ms | 76 | 871 ms | 26 | 4.0 s |
| 121 | 27 | 3,631 ms | 84 | 1,259 ms | 78 | 4.1 s |
| 193 | 0 | 5,754 ms | 92 | 1,148 ms | 186 | 4.1 s |

So the goodput holds, and **the p99 misses its aim of 250 ms.** A trace showed the mean wait staying between 20 and 30 ms throughout, so the controller does what it is told, and the mean is the wrong thing to tell it.
A guest that is starved sends few statuses, and so counts for little. The same threshold gave 275 ms in the earlier run.

With three executors of one core and users who retry, a spike of three times the load left 54% of its turns good, and all were good in the 20 s after it. Before, the cluster had not recovered in 100 s.

With the journal's links at two thirds of their traffic, `status` named the journal within 4 s, and turns waited. But **next to none was good.** A turn that waits at the gate uses no core, and so loses its place. And one quick commit lets a burst in.

The simulation's overload first had room for three turns on each executor after the scale changed, and refused nothing. Its tests said so, since they assert that refusals occur.

## What is left

[A queue for guests](a-queue-for-guests.md) has since dealt with the first three of these, and with the mean wait.

- A quiet app gets its turns at once beside one that floods, but shares its tail, since the flood fills the cores up to a load of 1. In the one run, other processes took a third of the cores, and the quiet app's p99 was 5.8 s.
  Holding the flood to a lower load would halve its throughput whenever any small app is there. The quiet app's workers should get more weight in the kernel's scheduler instead.
- A wake is charged only its guest's CPU time, and a worker that wakes has a higher priority than one that streams. So a storm of wakes still makes other apps late.
- A slow journal needs a limit on places that falls by a share and rises slowly. It must not engage at one hiccup of a disk.
- Requests that join a turn were never refused, so one program could be sent more than it can do. Its host [now refuses those](a-flooded-program.md).
- The mean wait hides the tail. Weighting waits by their length may give one threshold that suits both kinds of agent.
- An overloaded anchor refuses requests, but does not make messages wait. It judges by how late its own timer is, which was not tried under real load.
