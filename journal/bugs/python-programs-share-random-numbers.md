# Python programs drew the same numbers from SQLite, and from libraries that read the clock

**How it showed.** `randomblob(16)` gave the same bytes in every program of every app. So did a generator that a library seeded from `time.time_ns()`
as it was imported. A library that noted `time.monotonic()` saw time go back, and `time.process_time()` was negative.

**Cause.** The interpreter's SQLite has no source of entropy. And [the build watched for draws](../build-time-entropy.md), but not for readings of the clock.

**Fix.** The build replaces `sqlite3_randomness` with the host's entropy, so forks differ too. Reading a clock during the build, or seeding `random`,
counts as a draw: a plain constant is read again when a program starts, and any other library is imported by each program for itself.
`logging` and `process_time` count from the program's start.

**Tests.** `no_two_programs_share_what_a_library_drew_at_random_during_the_build`, `a_library_that_is_named_by_its_path_is_installed_afresh_and_may_seed_random`,
and the case on clocks in `sockets_selectors_buffers_clocks_and_random_do_what_they_do_in_cpython`.

**Cost.** A call to the host for each of SQLite's draws. A library that times its own import is no longer shared, and `build` says so. Not measured.
