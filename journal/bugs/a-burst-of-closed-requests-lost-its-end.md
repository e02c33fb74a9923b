# A burst of closed requests lost its end

**Found by** an independent review.

**How it showed.** A Python program wrote and closed 1,300 requests with asyncio, and ended. About 230 never arrived, and nothing was logged. Of 9,000 that another program pipelined, those beyond 8,192 were dropped though every write had succeeded.

**Cause.** Beyond 1,024 waiting requests the host refused even the first byte of a connection. asyncio kept the bytes and went on, so they piled up in the guest. The limit of 8,192 was applied at the close, when nobody could be told.

**Fix.** It is the new connection that waits, and one that has been made takes its request. The limit of 8,192 fails the write, and nothing that a write has taken is dropped. [The rule](../what-a-closed-request-is-owed.md) has the options.

**Tests.** `a_connection_that_has_been_made_takes_its_request_and_only_a_new_one_waits_for_its_server` and `every_pipelined_request_that_a_write_has_taken_is_kept_and_the_write_beyond_the_limit_fails`.

**Cost.** A new record, and two stored variants.
