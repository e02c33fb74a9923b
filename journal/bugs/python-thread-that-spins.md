# A Python thread that spins holds up all others

2027-01-09. It is open, and was known when [threads were built](../python-threads.md).

**How it shows.** `while not flag: pass` never ends if another thread is to set the flag. A `time.sleep(0)` in the loop cures it.

**Cause.** Threads take turns only where one waits. CPython looks for a request to switch at each loop, but natively another thread or a signal makes that request, and here nothing can.

**The attempt.** A callback of `sys.monitoring` counted jumps, and gave up the turn at every 65,536th. That ended the spin. But a loop of two million additions took 0.92, 1.25 and 1.66 s,
against 0.28, 0.27 and 0.54 s, in turn on a busy machine. Every program with an exporter's thread would pay that. And the SDK's locks, and SQLite without its mutexes, rely on no turn ending unasked.
So it was not kept. A cure would have the module's count of steps make CPython's request, as [Go's does](../preempting-goroutines.md), and mark the places where a turn must not end.

**Test.** `known-issues/python_thread_that_spins_holds_up_the_others.py`, which is expected to fail.
