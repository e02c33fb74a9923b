# A paused anchor could outlast a program's memory of names

**Found by** the author of resuming, who wrote it down as a limit.

**How it showed.** By reading and in a unit test: under a short window, a first attempt that an anchor held for up to two minutes was taken for new once 4,096 other connections had changed their sockets. After a handover, an anchor would hold one for any time.

**Cause.** An anchor lets a first request wait for two minutes whatever the window, and the host bounded its names only by count. A handover lost the request's age.

**Fix.** A name that makes room among the 4,096 stays for two more minutes, by the record `RetireName`. A handover passes the age on, which also deleted the code that made such users ask again.

**Tests.** `a_first_attempt_begins_nothing_once_a_later_one_was_refused_or_thousands_have_followed` and `a_first_request_that_a_paused_anchor_has_held_for_the_window_begins_nothing`.

**Cost.** None. What is left is an anchor whose clock stops with it, as in a suspended machine: it cannot know how long it has slept.
