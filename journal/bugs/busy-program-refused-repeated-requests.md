# A busy program refused every repeated first request

**Found by** an independent review of the clients. [The first fix](resuming-request-was-repeated-or-refused.md) left true repeats out.

**How it showed.** A program had had 16,384 resuming requests within the window, which is 137 a second. A user whose first `open` was lost got a 409.

**Cause.** The host had forgotten names that were still within their window, so any repeat might have been one of those.

**Fix.** Before the list is full, the record `CondenseNames` cuts its oldest 1,024 names down to fingerprints of 32 bits, which stay until their window has passed (`runtime/src/host/net/streams/condensed_names.rs`).
They are stored as marked rows of the same list, since level 3 may change no struct. So they outlast a failover, a sleep and an upgrade.

| Rejected | Why |
|---|---|
| Refuse only what is older than the oldest name | The claim would need a new message, and its age is unknown for the time that it spends in a link. |
| A longer list | Each request searches it, and each draft stores 30 bytes a name. |
| A Bloom filter | It cannot forget, so steady load fills it. |
| Fingerprints in the worker's memory only | After each move, repeats would be refused for a window. |

**Tests.** `a_busy_program_tells_a_repeated_request_that_it_has_had_from_one_that_it_has_not`, `a_repeated_request_that_never_arrived_is_taken_however_many_names_are_kept`.

**Cost.** It needs format level 3, and 4.5 bytes of state a name, up to 2.4 MB. With 100,000 fingerprints, one sound repeat in 43,000 is refused. Beyond 4,500 requests a second to one program, all are, as before.
