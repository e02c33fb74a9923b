# A redirect after a lost attempt paid twice

**Found by** an independent review.

**How it showed.** A server committed a `POST` and died. Restarted as a follower, it answered the second attempt with a 307 to its leader. `fetch` followed under a new key: two payments, and one plain 200.

**Cause.** After an attempt that may have arrived, only statuses from 400 up were marked as in doubt. A redirect also speaks only of its own attempt, and libraries repeat the request unasked.

**Fix.** A redirect after which a library makes the change again becomes a 424 with `Driftwood-Status`, or a 502 for a module of level 1. That is a 307 or 308, and a 301 or 302 to any change but a `POST`, since `fetch` keeps those methods.
A child's redirect is exempt: its host takes one attempt only, so the answer is that of the one run.

**Tests.** `a_redirect_is_not_followed_to_a_second_change_if_an_earlier_attempt_may_have_made_one`.

**Cost.** A server that always redirects gives a 424 where an attempt was lost. To follow the redirect in the anchor under the same key would avoid that, but would need the rule for the new address, which only the program's host has.
