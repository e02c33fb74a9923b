# Nobody could get in, and `status` was green

**Found by** an independent review of the operator's tools.

**How it showed.** With every anchor drained there was no problem, and with every anchor dead only a warning. With every executor cordoned, a first request waited 30 s for a 503 that pointed to a green `status`.

**The cause.** Problems were about nodes and programs. A drain or a cordon is no fault of a node, and a first request has no program yet.

**The fix.** Two critical problems. One says that no anchor serves. The other gives the reason for which the last first request could not be placed, until that program exists or its anchor has stopped asking for 5 s.

**Not chosen.** A new kind of problem, which the commands of 0.4.0 could not parse: both are `capacity`. Refusing to drain the last anchor, which a cluster with one anchor must be able to do.

**Tests.** `it_is_critical_if_the_last_anchor_is_drained_or_dead_or_forgotten`, `a_first_request_that_no_executor_can_take_is_a_problem_until_it_is_served_or_given_up`.

**Cost and limits.** Whoever drains the only anchor must undrain it before waiting for green. An anchor's `longest_wait_seconds` still counts only users of programs that exist.
