# A full child held up its parent, and the parent's users

**Found by** the author of closed requests, and shown by an independent review.

**How it showed.** A parent with 1,024 closed calls to a full child blocked on every request to that app, even for another child. If it then failed or was stopped, its users heard nothing for as long as the child stayed full.

**Cause.** The write blocked before it had named its child. And an ending program let its users go only after its closed requests, since the one message for that, `Retire`, also ends its effects.

**Fix.** A connection to the app [waits for 250 ms at most](../what-a-closed-request-is-owed.md#where-does-a-fast-guest-wait). After 5 s of delivering closed requests, an ending program shows that each anchor has its output, and sends it `Dismiss`. That ends users' connections and refuses new ones, and leaves effects alone.
Resets from the worker would have needed no message. But an anchor takes any frame as proof that its user was admitted, and a replay would then have seemed to diverge.
The first version went on refusing users after that incarnation had ended, and so would have given a 410 in place of asking for a retried program. It now refuses only while that one is attached.

**Tests.** `calls_to_a_full_child_hold_up_neither_another_child_nor_its_removal`, `users_who_are_dismissed_get_what_was_written_and_the_programs_effects_go_on` and `the_users_of_a_failed_program_do_not_wait_for_its_calls_to_a_child_that_takes_none`.

**Cost.** A parent that goes on calling a full child gets errors from the 8,193rd call on, where it used to block. It still shows as `running` until its calls are delivered.
