# Python silently differed from CPython in small ways

**How it showed.** An independent review compared the two.

| What differed | Cause, and fix |
|---|---|
| SQLite ignored `check_same_thread`, `sys._current_frames()` had other keys, and any thread could set a signal's handler | To C, every thread had one identifier. `PyThread_get_thread_ident` now gives the running thread's. Buffered files still see one, so that they raise and do not wait on a real lock. |
| A float as a seed gave other numbers | The seed is its hash, which depends on the size of a word. It is computed for 64 bits. |
| A library that read the date as it was imported got the build's | The calendar is watched as the clocks were. |
| `__del__`, and the `finally` of a suspended generator, did not run at the end | A program's end frees nothing. Their finalizers are now called, except on what only a daemon thread holds and what the build has made. |

CPython 3.13's own tests of `threading`, `_thread`, `queue`, `sched`, `random` and thread pools showed no wrong result. Three need a thread to be interrupted, as two that
spin on `Queue.get(False)` and one that interrupts a tight loop do. Four expect a message or a refusal that we do not give, such as to a subclass of `Lock`. The rest that failed need processes, pipes or their own files.

**Tests.** `sockets_selectors_buffers_clocks_and_random_do_what_they_do_in_cpython`, `threads_locks_queues_and_pools_do_what_they_do_in_cpython`,
`no_two_programs_share_what_a_library_drew_at_random_during_the_build`.

**Cost.** A collection and a pass over the program's objects at its end. A library that reads the date as it is imported may now be loaded by each program.
