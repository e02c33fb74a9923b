# The stream between a program and an anchor

*One part is overturned: a program now [attaches on demand](attach-on-demand.md), and not to every anchor.*

A socket stays at its anchor while the program behind it crashes, replays and moves. Each side must
get the other's bytes once and in order, and the peer must need no resume protocol. These choices
were made by reasoning: the alternatives were not built.

## Offsets, not message numbers

Each direction is a run of bytes numbered from zero, and its end takes one more offset. Replay
recomputes the same output but need not cut it into the same frames, so frame numbers would not
survive a failover. With offsets, a receiver drops what it has and any frame may arrive twice.

## Acknowledgements are output

An anchor may forget input only once it is durable. No separate message says so: a program's `Ack`
passes the output gate like all that it says, so it is true when it arrives. The other way, an `Ack`
is journaled, so one is sent per 32 KiB and not per event. The price is that a stream keeps up to
that much at its sender. Acknowledging what was *consumed* makes the same message the credit: a
reader that stops fills its own 1 MiB window and nobody else's.

## Digests

Offsets alone would let a replay that went wrong continue a sentence that the user never saw begin.
Each receiver keeps a running CRC-32, and on attaching each sender checks it against its own bytes.
The anchor's is the last word on what the peer saw. It guards against bugs, not adversaries. Pings
that the anchor answers are outside both offsets and digests.

## Attach to every anchor

Any anchor must serve any program's URL. A directory of where programs run would put the controller
on the path of every new connection, and could be stale just when it matters. So each incarnation
attaches to every anchor, and the highest epoch wins. The cost is one small record and one message
per program and anchor. The record is the fence, so it stays until the anchor restarts, even after
its program is removed.

## What the anchor must refuse

| Hazard | Refusal |
|---|---|
| A zombie speaks after its successor attached | Frames count only from the link of the last `Attach`, and lower epochs cannot attach. |
| A zombie finds an anchor that its successor has not reached | Links from sealed boots are closed and refused. |
| An `Open` is repeated after its stream was forgotten | Serials only rise. One at or below the floor gets `Reset(Unknown)`, never a second dial. |
| An executor redials, and an `Attach` from its old link is read afterwards | It has the right epoch, so fencing misses it. Links are numbered as accepted, and a boot's newest closes all older ones. |

The last was not in the first design. It was found by asking what a paused anchor reads first when
it wakes. `crates/anchor/src/switchboard/tests.rs` has a test for each row; removing the epoch check
or the floor was tried, and fails its test.
