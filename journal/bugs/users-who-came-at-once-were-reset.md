# Users who all connected at once were reset

2027-01-10.

**How it showed.** Of 1,800 users who connected together in [the overload benchmark](../overload-benchmark.md), 622 were reset.

**Cause.** A port holds 1,024 connections that have not authenticated, and evicted the oldest for each new one, however young that was.

**Fix.** None is evicted in its first 400 ms. Newer ones wait in the kernel's backlog of 4,096, where they can already send their requests. So a flood now gets 2,560 connections a second accepted, and one that keeps the backlog full delays others by 1.6 s, or makes them repeat their SYN.
Before, a flood of 20,000 a second evicted every user who was over 50 ms away. A larger queue would only have moved the limit, and costs descriptors.

**Test.** `users_who_all_connect_at_once_are_not_evicted_before_they_can_speak`.
