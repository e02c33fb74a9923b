# After a rewind, new requests were refused, and some then ran

**Found by** a storm of faults, whose checker was then made to forgive it, and by an independent review.

**How it showed.** For two minutes after a rewind, a new resuming request that lost its first socket got a 409. If its first attempt was only late, the program then carried it out.

**Cause.** The rewind carried no names but 64, so the host doubted every repeated claim. It did not remember which it had refused.

**Fix.** A rewind carries the 32-bit fingerprints of the names that are within their window, and only those are refused. A name that is refused is kept, so its first attempt begins nothing.
The request's age would have needed no list. But it says nothing of how long the claim has been on its way, and to compare dates would rest safety on two machines' clocks.

**Tests.** `after_a_rewind_a_repeated_request_is_refused_only_if_the_program_has_had_it` and `a_first_attempt_begins_nothing_once_a_later_one_was_refused_or_thousands_have_followed`.

**Cost.** About 11 bytes of the program's record for each name, for as long as it names its past. Beyond 4,096 names in one window the old doubt applies, with a 502, and the request never runs afterwards.
