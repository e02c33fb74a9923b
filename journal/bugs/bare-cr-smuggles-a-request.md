# A bare CR smuggled a request that carried the rule's secret

**How it showed.** A guest posted the body `GET\r/admin\nHost: other.internal\nX: ` to Python's `http.server`, which answered without reading it. The server took that for the start of the next
request on the connection, and served `/admin` for the other host with the rule's credentials.

**The cause.** The anchor gives a request a connection to itself if its body could pass for another request. It ended a line at a bare CR, where Python sees a space.

**The fix.** Servers disagree about a bare CR, so any body that has one gets a connection to itself.

**Tests.** `a_request_is_isolated_if_its_unread_body_could_pass_for_another_and_a_prompt_is_not`.

**The cost.** Most binary uploads no longer reuse a connection. JSON has no bare CR.
