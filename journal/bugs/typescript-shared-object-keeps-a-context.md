# Work on a shared object ran in the first request's AsyncLocalStorage

**How it showed.** Bob's write to a stream that Alice had made ran as Alice. So did the `finally` of her generator when he called `return()`,
and her timer when he refreshed it. A thenable that settled a subclass of `Promise` ran as nobody.

**Cause.** Each was bound once, to whoever had made it. In Node.js a stream's callback runs in the context of whichever call or promise leads to it,
which depends on what is queued, and the engine's streams keep those promises to themselves.

**Fix.**

- The engine's streams are replaced by `web-streams-polyfill`, whose promises carry contexts like any others. It also takes the place of our `pipeTo`,
  `from` and iterator. In 499 random schedules of six users on one stream, release 4.2.0 gave each callback the same context as Node.js 20 and 22.
  Releases 4.3.0 and 4.5.1 differed in 22, all of them pipes, so **do not upgrade it without comparing**.
- A generator awaits the argument of `return` before it goes on. The engine's job for that now runs between two of ours, which set the caller's context and take it away.
- A timer takes a new context when it is refreshed after it has finished, and keeps its own while it is pending, as in Node.js.
- `extends Promise` is rewritten as `new Promise` already was.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes of shared streams, generators and timers, and of subclasses.

**Cost.** A chunk that passes through three streams took 230 to 245 µs where it took 105, and with `async_hooks` 350 where it took 185 to 195
(three runs each, on a machine with a load average of 170). A module is 1.3 MB larger.
