# A bad release took down every program of its app

**Found by** an independent review of upgrades and forks.

**How it showed.** New code loaded its configuration from a server, and exited since that was wrong. `upgrade --app --at-once 1` went through 40 of 40 programs, each of which failed 50 ms later.

**Cause.** A trial has no network, so it cannot show this. The roll looked for failed programs every 5 s, and each upgrade that returned set its count of failures back to zero.

**Fix.** An upgrade that returns proves nothing. The program is on probation until two seconds after its first calls have been answered, and only then counts as a success.
No more programs are at risk than have passed, or three at first. An exit with 0 on probation is a failure too, since it deletes the program's files.

**Rejected.** Looking before each next program loses as many as are upgraded while the first one's call takes. A fixed few canaries miss a failure that comes just after their time, and the roll then runs at full speed.
With doubling, such a failure meets a roll that is still slow.

**Test.** `a_roll_loses_only_three_programs_to_code_that_fails_at_its_first_answer`.

**Cost.** A roll takes two seconds for each doubling, up to 512 at risk, and two at its end. Each program is inspected at least twice.
