# TypeScript's timers fired out of order

**How it showed.** After a long computation, a timeout of 400 ms beat 100 ms of work.

**Cause.** Of the timers that are due, the engine runs the oldest first.

**Fix.** The SDK keeps timers sorted by deadline, and gives the engine only the earliest.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `timers`.

**Cost.** Up to two more readings of the clock for each timer; not measured.
