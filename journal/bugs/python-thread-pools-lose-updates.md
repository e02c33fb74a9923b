# Python's thread pools lost updates, mixed users up, and trapped on a lock

**How it showed.** Five deposits under a lock made 1. With `threading.local`, three users' jobs acted as the last user. Cancelled jobs ran, and
`initializer` did not. Two jobs that slept under one `Lock` ended the program.

**Cause.** A job was run inside another's sleep, on the same thread.

**Fix.** [Each thread has a stack of its own](../python-threads.md). Comparing that with the real CPython then found more, all now fixed:

| What showed | Cause |
|---|---|
| A `RecursionError` left a lock held, or the scheduler half changed | Both are in Python, and could fail midway. They now fail first. |
| A finalizer that logged or took an `RLock` deadlocked, and what one put in a queue went unnoticed | The collector can run between any two calls. Each step is now whole. |
| An event loop slept through `call_soon_threadsafe`, or raised with another selector | A wake-up that came just before the wait was dropped. |
| `join` returned before a thread's locals were finalized | It was marked as done too soon. |
| A blocking `send` of 5 MiB sent 64 KiB | WASI's sends only what fits. |
| `MSG_DONTWAIT`, `recv(0)`, and a timeout that is negative or NaN, waited | Arguments were not checked. |
| `time.sleep`, `get_ident` and `random.seed` became methods in a class; queues and locks could be copied | They were plain Python. |
| `__main__` was gone for threads that outlived it, and `sys.excepthook` was ignored | `runpy` put the old module back. |
| A program that closed `sys.stdout` trapped as it ended | The last flush was not guarded. |

**Tests.** `threads_locks_queues_and_pools_do_what_they_do_in_cpython` and `sockets_selectors_buffers_clocks_and_random_do_what_they_do_in_cpython` run the same
cases in a program and in `python3`. The former begins with the bugs as first reported. The two that need a real connection, `send` and `MSG_DONTWAIT`,
are in `a_real_connection_blocks_or_does_not_as_in_cpython`.

CPython 3.11's own tests of `queue`, `contextvars`, `sched`, `threading.local` and thread pools passed in one run by hand. Of the 218 for `threading` and `_thread`, 11 failed: on
what 3.14 has changed or WASI lacks, on interrupting a thread that never waits, and on which object an unraisable exception names.

**Cost.** `sleep` and `poll` always go through the scheduler, even with one thread. Not measured.

**What a review found.** Keeping `__main__` alive lost what a file that was left open had buffered, so every file is now flushed at the end. And `reprlib` had kept the original
`get_ident`, so that one thread's `repr` looked like recursion to another. Both have cases in those tests.
