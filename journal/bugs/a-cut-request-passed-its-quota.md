# A resuming user's request that was cut passed its quota

2027-01-10. Found by an independent review.

**How it showed.** Under `--turns 0`, a `fetch` [was carried out](../review-of-admission.md#a-resuming-request-that-is-cut-while-it-waits-passes-the-quota) once its network came back.

**Cause.** The first guess was that a second attempt is never held. It is: with a `fetch` alone, three kinds of cut all left it waiting. The review's user also had a WebSocket, which was resumed at the same moment.
A program takes a lower serial for a repeat, so a stream that may not wait brought in all requests before it, at the anchor and in the worker. A parent's call did the same to plain requests.

**Fix.** The anchor gives the requests that are passed later serials, since no program has heard of them. A second attempt has been announced, and waits in the worker. Under a quota the worker drops it and has its user connect again, which is safe at any moment.
With no quota it is still brought in, which costs one turn.

**Tests.** `a_user_who_resumes_passes_a_request_that_waits_and_does_not_bring_it_in`, and `under_a_quota_a_user_who_resumes_sends_a_waiting_attempt_back_and_does_not_bring_it_in`.
