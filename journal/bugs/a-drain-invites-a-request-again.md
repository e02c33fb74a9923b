# A drain invites a request again that its program has had

Found by [an independent review](../promise-check-for-0.5.0.md).

**How it showed.** An anchor was told to end while a plain request had no answer yet. Its user got a 503 with `Retry-After` and "this anchor is restarting", and the program carried the request out.
A request that finds no room gets the same status and header, and has not reached the program. Only the bodies differ, so a client that repeats every such 503 has this one carried out twice.

**Cause.** `explain`, in `crates/anchor/src/session/mod.rs`, answers 503 for a drain's deadline and for a program that cannot be reached, whether or not an incarnation has been told of the stream. Every 503 has had `Retry-After` since turns are admitted.

**Fix.** A plain request that has been announced gets a 502, which says that the program may have had it, as it already did when its login was revoked.
We first thought that every such stream needed that, and with it new excuses in the simulation's users and the lab's checker. But those open WebSockets, whose handshake carries no message and is safe to repeat, and the resuming client's repeats are recognised. Both keep their 503.

**Test.** `a_request_that_its_program_has_had_is_not_invited_again_at_a_drains_deadline`, which got the 503 before the fix.
