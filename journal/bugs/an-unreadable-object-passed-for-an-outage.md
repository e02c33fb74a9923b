# One unreadable object passed for an outage of the store

**Who found it.** An independent review of the copies of a program.

**How it showed.** A long sleeper's only layer gave `EIO`. The scrub met that on every pass, and `status` stayed green. When a user came, it blamed the executors, and healthy programs were moved off them.

**Cause.** The executor answered "unknown", which the leader forgets. And any call that waited for the store marked the whole store as down.

**Fix.** An object is at fault if the store answers a read of another, and answers this one's with an error of the object: a bad sector, or S3's 500, 403 or an error of its key service. A disk gets 40 s to say so, where it had 5.
The scrub and every restore then report it as damaged, and the wait for it no longer counts as an outage. `status` names damaged objects and their programs. All executors that may have files are asked to write it again.
Machine code that cannot be read is compiled again.

The review proposed a third condition, which would have needed a new format. The existing report does as well, also beside 0.4.0. The check's answer is still "unknown", so no program is called lost, no copy is dropped, and one good reading ends the matter.

**Test.** `one_unreadable_layer_is_reported_and_is_no_outage_of_the_store`. It still passes if the wait counts as an outage again, so only a run of real processes has shown that half of the fix. S3's errors and a slow failure were not tried.

**Cost.** Up to two more reads every 10 s, for each read that waits.
