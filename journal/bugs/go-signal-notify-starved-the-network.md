# A Go program that waited for a signal never answered

2027-01-09. Found by an independent test of the clients, made by a model. 0.3.0 and 0.4.0 have it.

**How it showed.** After `signal.Notify` or `NotifyContext`, Go's usual graceful shutdown, a program answered nobody, used a whole core and never slept. So it did after `pprof.StartCPUProfile`.

**Cause.** Both leave a goroutine in the runtime's `notetsleepg`, which under WASI spins on `Gosched`. The scheduler polls the network only when nothing can run, and we do not preempt the runtime's own loops.

**Fix.** The overlay's `notetsleepg` sleeps, and parks the wait for a signal, since none ever comes. If nothing else is left to wait for, the scheduler sleeps, since natively that is no deadlock.

**What failed.** At first the wait for a signal slept for a year at a time. Another independent test showed that this timer kept `[lifetime] idle` from ever removing the program.

**Test.** The checks of `languages/go/network` now run with both under way. `a_wait_for_a_signal_is_neither_a_timer_nor_a_deadlock` has the rest.

**Cost.** A program that is being profiled wakes ten times a second. A program needs a new build.
