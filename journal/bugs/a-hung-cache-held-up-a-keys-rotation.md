# A hung cache held up a key's rotation

**Who found it.** An independent review of the copies of a program.

**How it showed.** An executor's disk hung in a write, and `key rotate` gave no answer for as long as that lasted.

**Cause.** The write held its data key, as a write to the store does, so the executor never reported that it had stopped using the old one.

**Fix.** A write to the cache holds no key. Files under old keys are counted apart, and keep those from being retired. Merely dropping the hold would have left a race: a write could choose the old key, and be listed only after the
files had been counted. So a file is now listed first, and its key chosen then.

**Test.** `a_write_to_the_cache_does_not_hold_up_a_keys_rotation`.

**Cost.** None. `key retire` still keeps the old key until that disk is back, or its executor is gone.
