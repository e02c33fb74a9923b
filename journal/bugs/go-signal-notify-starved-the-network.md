# A Go program that waited for a signal never answered

2027-01-09. Found by an independent test of the clients, made by a model. 0.3.0 and 0.4.0 have it.

**How it showed.** After `signal.Notify` or `NotifyContext`, Go's usual graceful shutdown, a program answered nobody, used a whole core and never slept. So it did after `pprof.StartCPUProfile`.

**Cause.** Both leave a goroutine in the runtime's `notetsleepg`, which under WASI spins on `Gosched`. The scheduler polls the network only when nothing can run, and we do not preempt the runtime's own loops.

**Fix.** The overlay's `notetsleepg` sleeps. The wait for a signal sleeps for a year at a time, since none ever comes. Parking it instead would turn a program that only waits for a signal into a deadlock, which natively it is not.

**Test.** The checks of `languages/go/network` now run with both under way.

**Cost.** A program that is being profiled wakes ten times a second. A program needs a new build.
