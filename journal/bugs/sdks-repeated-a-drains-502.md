# Model SDKs repeated a drain's 502

**Found by** an independent review.

**How it showed.** A user called an agent with OpenAI's SDK, and the anchor was drained. It answered 502 so that the request would not be repeated, and the agent got it twice.

**Cause.** These SDKs repeat any status from 500 up unless `x-should-retry: false` is set. Only answers to guests had that header.

**Fix.** Every 502 of an anchor's own gets the headers that guests get, from the same function, and a page may read them. The resuming `fetch` adds them too. A request that its host has turned away now gets a 503, since it is known not to have run.

**Tests.** `no_sdk_is_invited_to_repeat_what_a_program_may_have_had_at_a_drain_or_a_new_url` and `a_request_that_its_host_has_turned_away_gets_a_503_but_only_on_its_first_socket`.

**Cost.** None.
