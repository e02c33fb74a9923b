# A Go program died with 256 waiting sockets

2027-01-10

**How it showed.** Once [Go's dial waited for its peer](python-connected-to-a-closed-port.md), the probe that hoards sockets made its dials side by side. In three runs of five it then ended with "panic on system stack".

**Cause.** The bug is in Go's own poller for WASI, and our new wait only made it easy to meet. `netpollarm` appends to the subscriptions and to the events, but the events begin one shorter, and each poll cuts them again.
So when the subscriptions reach 129 or 257, the events can have room for one fewer, and the next poll with a timeout slices past their end. Any program with that many goroutines waiting on sockets could have died of it.

**Fix.** `driftwood build` wraps `netpollarm`, and makes the room first (`sdk/go/std/runtime/slices.go`). The poll itself must not allocate. A program needs a new build.

**Test.** `hostile_guests_harm_no_neighbour_through_a_failover_and_a_drain_and_can_be_stopped`, whose `hoard-sockets` must not end. Our first guess was that 5,000 goroutines had outgrown the probe's memory.
