# The store lost a history under a green `status`

**Found by** an independent review.

**How it showed.** With a program's `records-*` objects deleted, `status` stayed green and `events` empty, even after `trace` had found the loss. And after a restore, `key rotate` never moved histories off the old key.

**Cause.** The deleter's list had segments, but the audit and the census of keys took only its layers, and backups made a list of their own. A segment was never read, not even before its part of the journal went.
Its key was known only from its record, which after a restore has the numbers of the original cluster's keys.

**Fix.** A segment is an object like any other. One reading of a record says what it names, for the deleter, the audit, the census and backups. A new segment is read back before it is reported.
The scrub reads each, and one that is under an old key is written again whatever its record says, so clusters that 0.5.0 has restored are mended too.

A lost segment, or a lost checkpoint of a point, is an event, and a problem for a day or until it is back.

**What was rejected.** Making it a case of the audit, as a lost layer is. Nobody can mend it, so the case would last for all of `keep`. Meanwhile no former holder of that program could drop its files, and no key of the cluster could be retired.

**Tests.** `a_segment_that_the_store_loses_is_found_unasked_and_is_a_problem_until_it_is_put_back` and `a_segment_that_is_under_an_older_key_than_its_record_says_is_written_again`. No test makes the reading back fail.

**Cost.** Each segment is read once when it is written, and once in each pass of the scrub. A segment that is known to be lost does not keep its key from being retired.
