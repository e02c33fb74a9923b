# A child ran its parent's call twice

2027-01-08

**How it showed.** An independent review killed the anchor of a call to a child. The parent's host sent the effect again, the child took it for a new request, and its tool ran twice under two keys,
although the tool's rule said `retry = "never"`. We asked other servers to honour our keys, and did not ourselves.

**The fix.** The anchor opens the child's stream with the effect's key and attempt, and that is a record (`runtime/src/host/net/streams/parents_calls.rs`). The child's host remembers keys and answers
as part of its state, so they pass through failovers and sleep like everything else. Children of level 1 get this too, since their old journals have no such record.

| Option | Why not |
|---|---|
| `retry = "never"` for calls to children | Every anchor's death would end a turn that can be saved. |
| Read the request's `Idempotency-Key` | The program may have set it, and a user can send one. |
| Remember it in the anchor | That is what dies. |
| Let the connection break, and keep what the child writes afterwards | Go cancels the handler's context, and asyncio drops the transport. There would seldom be an answer to keep. |
| Hold a request back until it is whole | A stream's window is 1 MiB, and a request may have 64. |
| **Park the connection, and let the next attempt take it over** | |

The next attempt's request is skipped up to where the guest has read, and the answer is sent again from its start. That is safe because a parent repeats only a call of whose answer it has no byte.
A checksum compares the two requests, since a rule's secret can change between attempts. While it is parked, the guest's writes block at the usual 256 KiB, so a long answer is not lost.

**The host's first timer.** No attempt comes if the parent had seen the answer begin, or has died. The child must then be told. Expiry at the guest's next host call would never come for a guest that is blocked on
that very connection, so the deadline is part of when the program wakes. It is dated at the clock's next move, not at the anchor's death: a blocked guest's clock can be hours behind, and the call would have expired at once.

**A planned stop did worse than a crash.** We called a TypeScript child with 3 MB, and killed the anchor before and after it answered with 200 bytes to 3 MB. The parent got each answer, from one run.
With `SIGTERM` it got a 424. A closing anchor ends its streams in order, and the child took that for its parent's hang-up. Such an anchor now resets a parent's call
(`an_anchor_that_closes_resets_a_parents_call_and_does_not_end_it`).

**Bounds.** 512 keys, and the latest key that was dropped, at or below which a repeat is refused. Answers of up to 1 MiB, 4 MiB in all, for ten minutes. New code gets the keys but not the answers, which do not fit in a record.
Whatever is missing is a 424, never a second run.

**Cost.** A child's checkpoints and drafts hold up to 4 MiB of whole answers, as much again of those being written, and some 30 KB of keys. Each answer is copied twice more. A child learns of a parent that is gone for good a minute later than it did.
Speed was not measured.

**Tests.** `runtime/tests/runtime/parents_calls.rs`, and on real processes `a_child_carries_a_call_out_once_although_its_anchor_and_its_executor_die`.

**What is left.** If the parent itself hangs up, as after its SDK's timeout, the child is told at once. A repeat then gets the answer only if the child has finished it.
