# `start` failed at once while the last executor was joining again

**How it showed.** In an independent review's storm, two executors were dead, one was leaving, and the fourth had been evicted during a pause. It was back five seconds after it woke.
Meanwhile five `start`s failed with "there is no executor to run it on". A guest that was starting a child would have had a 409.

**Cause.** The leader answered `unavailable`, which clients repeat, only while it knew an executor that might recover. But it forgets one that it has evicted, and cannot know whether that will return.

**Fix.** With no executor to take a program, the answer is always `unavailable`.

**Test.** `a_start_is_to_be_repeated_while_the_last_executor_is_away`.

**Cost.** If every executor really is dead or drained, `start` fails after 30 s instead of at once, with a 503 instead of a 409, and a guest's request for a child waits for one.

**Not explained.** Why the executor took five seconds to make its new log, with one journal node dead. Asked to do it again, it took 0.3 s.
