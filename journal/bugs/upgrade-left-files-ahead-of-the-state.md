# An upgrade left the files ahead of the state

**Found by** an independent review of upgrades and forks. A review of what the manual admits found the same for `/tmp`.

**How it showed.** A Go handler copied its state under a lock, and encoded the copy. A job numbered invoices ten times a second. After a few upgrades, a number was in the file twice.

**Cause.** Go preempts the handler while it encodes, and the job's timer fired then. The host counted changes only from the answer's first byte.

**Fix.** The live recorder stops the guest's clock at the question, so no timer comes due. Users' input and alarms already waited. If the guest cannot go on without a timer, or a server sends something,
the clock runs again, and any output or change to a file since the question makes the host ask again. Replay is untouched: it only sees fewer readings of the clock.

New code that must be started a second time, because the files have changed, had 15 s where its first start had 60. It now also gets twice what the first took.

**Rejected.** Counting every change from the question is simpler. But a handler that flushes its database before it answers follows the manual, and could then never be upgraded.

**Tests.** `no_timer_can_come_due_while_old_code_works_on_its_answer` and `a_handler_may_write_files_before_it_answers_unless_something_else_has_woken_the_guest`.

**Cost.** A handler that times itself reads zero, and one that spins until the clock moves [was refused at first](handler-waited-for-a-stopped-clock.md). One that both waits for a timer or a server and writes to a file or a peer is refused as busy.
