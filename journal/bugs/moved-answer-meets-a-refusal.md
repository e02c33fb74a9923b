# An answer that leaves a silent anchor breaks if its provider refuses to go on (open)

**Found by** reading, in [the design](../resuming-a-models-answer.md#what-is-left).

**How it shows.** An anchor stalls for between 5 and 30 s. An answer under `resume` moves to another, the provider refuses the request for its rest, and the guest gets an error. Without `resume` it would have finished.

**Cause.** The host resets the old stream before it knows that the new one will work.

None of these was built:

| Option | Why not |
|---|---|
| Move only once the anchor is declared dead | Every answer at an anchor that has lost power would stall for 35 s, to save those whose provider fails at the same time. |
| Go back to the old stream after a refusal | The journal has its reset, and the host has dropped its offsets and its unfinished piece. |
| Keep the old stream until the new one has brought a piece | This is the cure. An answer would have two streams, which needs a new record and a new stored state, and so a format level. |

**Test.** `an_answer_whose_move_is_refused_goes_on_through_its_first_anchor` is expected to fail.
