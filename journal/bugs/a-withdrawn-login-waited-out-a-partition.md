# A withdrawn login waited out a partition

**Found by** following up [an earlier fix](a-cut-off-anchor-kept-a-withdrawn-login-and-secret.md), which admitted that an anchor with no link still takes a withdrawn JWT.

**The wrong guess** was that nothing can come of that, since an anchor serves nobody without a link, and the news comes first on each link.

**How it showed.** In the anchor's rig, a user showed a JWT to an anchor that reached nobody. A link came, with the news that the app has no `auth`. The user was then let through to the program.

**Cause.** The JWT was checked once, and the user then waited: up to 30 s for the name's program to be found or created, or for as long as it took that program to attach.

**Fix.** A waiting user carries the `auth` that it was checked against. Once the anchor learns of another, the lookup ends, and a stream that has no open link and has not been admitted is revoked, as for a rotated URL.
An anchor asks a new leader nothing before it has that leader's settings, or the lookup would create a program first.

**Rejected on paper.** Refusing JWTs while an anchor has no link would turn users away in every replacement of an anchor, and in a failover of the only executor.

**Cost.** A user who is waiting just as `auth` changes gets a 503, even if the JWT is good under both. A request that was sent on a link in the 3 s before its silence closes it may still arrive.
A waiting stream that is handed to an anchor's successor loses its mark. Below format level 3 only the leader brings the news, and an executor may be quicker.

**Test.** `a_user_who_waits_with_a_login_that_has_been_withdrawn_never_reaches_the_program`.

**A mistake in this fix,** which the next review found. A user whose request had been journaled, by an executor that then died, was also told to try again, and so could do it twice. One that has been announced now gets a 502
that says so. The test is `a_user_whose_program_may_have_had_its_request_is_not_told_to_try_again`.
