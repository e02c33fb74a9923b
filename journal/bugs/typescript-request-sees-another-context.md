# One TypeScript request ran in another's AsyncLocalStorage

**How it showed.** A lazy query that Alice's request returned from a `.then` ran as Bob.

**Cause.** An async function set its context on resuming, and left it set. The next job of the engine's own, such as the call of a
thenable, ran in it.

**Fix.** There are two parts. A function puts back the context that it found whenever it stops running, so a job that the SDK does
not know of has none. And a thenable takes its context along wherever a promise can be given one: `then`, `finally`, `resolve`,
`new Promise`, `yield` and `for await`. A generator that is resumed by a request that was queued keeps its own context.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `context`.

**Cost.** A few more calls for each `await`, and in projects that use `async_hooks` for each promise; not measured.

**What a review found.** The fix at first left no context for the patterns of `for await` and `catch`, whose getters and defaults ran before it was put back. They are now bound
afterwards. It also found that [objects that requests share](typescript-shared-object-keeps-a-context.md) kept the first one's context.
