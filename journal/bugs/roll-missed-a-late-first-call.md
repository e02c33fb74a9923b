# A roll missed a first call that began after a second

**Found by** an independent review of the fix for rolls.

**How it showed.** New code made its first call 1.6 s after its start, and the fatal answer took 12 s. The roll said "16 up to date", and all 16 failed.

**Cause.** Probation took the calls under way at its first look for the first calls, even if there were none.

**Fix.** The first calls are the first that any look sees, and the count of calm looks starts again while one is under way.

**Test.** `probation_waits_for_a_first_call_that_begins_after_the_first_look`.

**Cost.** Such a program is watched for longer. One that makes no call in its first two seconds still passes, and so does a held one.
