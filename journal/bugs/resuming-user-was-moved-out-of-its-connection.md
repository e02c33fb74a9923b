# Advice to move cost resuming users what a standard client kept

**Found by** an independent review of the clients. Both were regressions of the fix by which users leave an anchor that is cut off.

| How it showed | Cause | Fix |
|---|---|---|
| The controller and all executors were down for longer than the window. A user with a ticket got 1006, and lost 137 of 140 messages. | It left a sound socket. Each new one waited for the name's lookup in silence, and was taken for lost. | While it waits, the anchor says `pong` each second, and after 5 s `move`. So the user goes round as one with a URL does, and is never without a socket. |
| With a window of 10 s, 7 of 50 requests from the start of a partition got a 409. | They had gone onto a dead link, so they could not be withdrawn. Their repeats were older than the window. | Such a request is not told to move, unless its repeat would be taken for as long as it may wait where it is (`Stream::must_stay`). |
| `connect` got a 409 if no executor reached any anchor for a window. | Only the JavaScript client withdrew its request. | `connect` does too, for up to 120 s. |

**What would not do.** These were reasoned through, not built. To believe a remembered name helps only at an anchor that has served the program.
To have the client keep its accepted socket helps no client that is already bundled.

**Tests.** `a_user_whose_program_cannot_be_looked_up_hears_from_its_anchor_and_is_moved_on`, `a_request_in_doubt_is_told_to_move_only_if_its_repeat_would_last_as_long`,
`a_new_request_that_is_told_to_move_first_asks_to_be_withdrawn`.

**Cost.** With a window under 120 s, a request from the first seconds of one anchor's partition waits there, as a standard one does.
