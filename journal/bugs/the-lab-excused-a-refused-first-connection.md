# The lab excused a refused first connection in every run

**How it showed.** An independent review read the change that let labs outlast thousands of harnesses [building their heaps at once](../losing-a-full-rack-again.md). It excused a 503 for lack of room before a harness's first greeting, in any run, and left no trace.
A cluster that refused users while it had room would have passed every test.

**Fix.** The user waits for `Retry-After` and tries again, as a real one would. The refusal is counted, and fails the run at its end unless the workload says `starts_overload`, which only `full-rack.json` does.
It does not end the run at once, since it breaks no promise and what follows is still worth measuring. After the first greeting, a refusal is a breach as before.

**Test.** `a_refusal_for_lack_of_room_is_counted_before_the_first_greeting_and_a_breach_after_it`.
