# Go builds that started together could fail with "text file busy"

**How it showed.** In a fresh clone, the test of the Go chat example failed in its first seconds, once, in CI. Its error was cut from the log, so this is the
likeliest cause and not a proved one: of 1,440 runs of `go tool wasm-build`, 24 at a time in new directories, 2 failed with "text file busy". The test itself
passed 32 times of 32 once the tool was cached.

**Cause.** Go writes a tool's executable into its cache in place. If one build has finished that, a second is still writing the same bytes, and a third runs the
file, then Linux refuses. It takes a cache that lacks the tool, as after a new SDK or a new Go.

**Fix.** `driftwood build` first has Go cache the tool, under a lock. So do the lab and the runtime's tests. A failed `.ci/run` now ends with each failed test's error.

**Test.** `builds_that_start_together_do_not_run_a_tool_that_is_still_being_cached`, with a `go` that is slow to cache it.

**Cost.** One more run of `go` for each build.
