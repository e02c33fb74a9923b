# A replay that diverged into an endless loop was never revoked

**How it showed.** With one bit of a live guest's memory flipped, a loop ended at once that never ends in replay. After a failover the program
stayed `recovering`, and its user waited for ever.

**Cause.** A divergence showed only at a host call. [A limit on time](../no-verdict-by-the-clock.md) revokes faithful replays, and nothing else was counted.

**Fix.** The transform has the module count its *steps* in a global: one for each iteration of a loop, and one on entering a function that is counted
[for its depth](../stack-depth.md) or makes tail calls, so that every cycle is covered. The count is saved with the other globals, and rewinding passes none of
these places. So it depends on nothing but the guest and its input, which is not true of Wasmtime's fuel. A chunk says how many steps the guest had taken at
its last call. A replay has diverged if it has taken more when a time slice ends, or another number when the chunk does.

The module only adds. The host compares, at the interruptions that it makes anyway. `driftwood replay --module` does not compare, since another build takes other steps.

**Tests.** `a_replay_that_diverges_into_an_endless_loop_or_endless_calls_is_stopped`, `a_replay_that_loops_for_ever_is_revoked`. Every test that
replays a guest across checkpoints now checks the count too, Go's own test suites among them, and `random_modules_behave_the_same_however_they_are_suspended` compares it.

**Cost.** A chunk has one to three more bytes. Chunks, checkpoints and prepared modules changed at level 1. CPU time for encoding and decoding JSON, less that
of starting, as the median of three runs in turn on a busy machine:

| | Before | After |
|---|---|---|
| Go | 1.48 s | 1.59 s |
| Python | 1.22 s | 1.29 s |
