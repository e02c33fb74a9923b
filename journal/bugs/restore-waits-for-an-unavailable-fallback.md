# A restore waited for an unavailable fallback, though its latest checkpoint was back

**How it showed.** It was found by reading, and then shown by a test. A layer of the latest checkpoint was missing, so the executor turned to the fallback, which the store could not read.
The layer was put back, and the program still waited. Another executor would have raced this one, but there need not be any.

**Cause.** A lineage that had been given up was never looked at again, and reads of an unavailable object are repeated for ever.

**Fix.** While the executor waits for the store, it looks every 10 s for the layers of the checkpoint that it gave up, and goes back to that once it can have them all.
It does not hand the program back to the leader, which tries a good fallback only once more: a short outage could then have had the program given up.

**Test.** `a_restore_that_waits_for_its_fallback_goes_on_once_the_latest_checkpoint_is_put_back`.

**Cost.** One read every 10 s for each such restore. It reads the repaired layers twice.
