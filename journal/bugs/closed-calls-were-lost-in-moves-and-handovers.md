# Closed calls to a child were lost in moves, handovers and long outages

**Found by** an independent review of [the last fix](a-closed-call-to-a-full-child-was-dropped.md), and by going through what that had left.

| How it showed | Cause | Fix |
|---|---|---|
| A call was lost when its anchor was replaced. | The copy of a call that was on offer was not handed over. | It is, if both processes know format level 3. The cluster need not be at that level. |
| The same in a handover, a move or a failover. | The host's refusal was lost with the link. | A stream that the child no longer has when it attaches, and of which it has said nothing, is offered again. It goes as a later attempt, so the host gives the guest no second copy. |
| Of 1,500 calls that waited for a full child, some were lost when it moved. | They got room in any order. A restored host, or one below level 3, takes a call that 512 others have overtaken for a repeat. | A closed call waits for those to the same child that are over 128 effects older (`egress/unsent.rs`). |
| A call of some megabytes was lost if its child was away for 60 s. | It had a server's time to be read. | A child has no limit. The anchor closes only once its kernel has delivered all. |
| After an outage of 130 s, a write that had timed out came after a later one. | It was cut after 120 s, as a user is, and offered again at the back. | A closed call keeps its place. The wait for its verdict runs only while the child is attached. |
| With 3,840 calls at one full child, its parent could start no other. | They counted as waiting for a controller. | They are counted apart. |

**Rejected on paper.** Letting only the oldest 128 calls be offered bounds nothing: one of them can be unlucky any number of times.
Waiting until an older call is known to be taken would pass 128 effects a second, since a host says nothing of a call that it takes. A busier parent would never catch up.

**Tests.** In `anchor/tests/anchor/closed_calls.rs`, from `a_closed_call_whose_refusal_is_lost_in_a_failover_or_a_handover_is_offered_again` on.

**Cost.** A closed call may wait 4 s for an older one's next offer, though the child has room. A large one that its child never reads keeps its share of the anchor's memory.

## What is left

Each of the first three has a test that is expected to fail.

- A closed call lives in its anchor's memory. It ends if that dies, or at the deadline of a drain, which waits for it until then. The parent's host has forgotten it, and anchors have no links to each other.
  Keeping it in the host [was rejected](a-closed-call-to-a-full-child-was-dropped.md).
- Beyond 3,840 calls, or the program's share of memory, the newest is refused. The anchor logs and counts that, but a program that does not read sees no 503.
- Under `retry = "never"` the child is given no key, so a call whose refusal is lost is in doubt, and is not offered again.
- A call that is on offer holds no other back. So if its refusal is held up while 512 others are taken, a restored host or one below level 3 still takes it for a repeat. That has not been seen.

**Later.** The queue at the anchor [was deleted](../closed-requests.md), and all four went with it. Keeping calls in the host had been rejected because they would use up its streams, and delay its upgrade and its exit.
They now have a limit of their own, at which a write blocks, and the delays are what it costs not to lose them.
