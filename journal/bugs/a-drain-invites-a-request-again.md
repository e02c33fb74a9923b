# A drain invites a request again that its program has had

**Open.** Found by [an independent review](../promise-check-for-0.5.0.md).

**How it showed.** An anchor was told to end while a plain request had no answer yet. Its user got a 503 with `Retry-After` and "this anchor is restarting", and the program carried the request out.
A request that finds no room gets the same status and header, and has not reached the program. Only the bodies differ, so a client that repeats every such 503 has this one carried out twice.

**Cause.** `explain`, in `crates/anchor/src/session/mod.rs`, answers 503 for a drain's deadline and for a program that cannot be reached, whether or not an incarnation has been told of the stream. Every 503 has had `Retry-After` since turns are admitted.

**The fix that was not made.** A stream that has been announced should get a 502, as it already does when its login is revoked. The simulation's users and the lab's checker both excuse only a 503 during a drain, so all three must change together,
and the tests of drains on real processes must be run many times. The bug was found in the last half hour before the release, when that could not be done.

**Until then,** repeat only a 503 whose body ends in "try again later", or use the resuming client, which is handed to another anchor.

**Test,** expected to fail: `a_request_that_its_program_has_had_is_not_invited_again_at_a_drains_deadline`.
