# A long sleeper's user waited only two minutes of an outage

**Found by** an independent review.

**How it showed.** With the controller down for 130 s, a request to a long sleeper got a 503 after 120 s. The manual said that such users wait, and named no limit.

**Cause.** An anchor gives up a connection that no executor has attached after `ATTACH_TIMEOUT`.

**Fix.** The resuming protocol relies on that limit, to bound how late a first attempt can arrive (`switchboard/claim.rs`) and how long after its check a credential counts. Nothing else does. So it now holds only for a user who can resume or has closed its side, and at an anchor that no executor reaches, since another anchor may do better. Our first version lifted it there too.
Any other waits as one does whose connection has been announced. A withdrawn login, a rotated URL and a drain end that wait as before, and TCP's keep-alive finds a user who has vanished.

**Test.** `a_user_waits_for_a_program_that_no_executor_has_for_as_long_as_the_outage_lasts`.

**Cost.** Such users keep their descriptors for the whole outage.

## What is left

A resuming user's first request still gets a true 503 after two minutes. So does, after 30 s, a user with a ticket or a JWT whose program's name no controller can look up. `expected_failure_a_user_who_can_resume_waits_as_long` shows the first.

We looked at both again, and changed neither. The anchor could answer `withdrawn`, after which a client begins again. But clients give up after two minutes of that as well, and cannot tell an outage from an overload, which they should not wait out.
A lookup's 30 s also bound every other reason for which a program cannot be started, and nothing reads the user's socket meanwhile. Without the limit, a user who had long gone would have its program created and its request carried out.
