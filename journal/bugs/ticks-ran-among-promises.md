# JavaScript's ticks ran among its promises

2027-01-09. Found by an independent review of the guests, made by a model.

**How it showed.** Outside a timer, `process.nextTick` was an ordinary microtask. So a tick came after a promise in a file's callback, and before one in an async function.
Node's streams rest on that order: a stream that had failed emitted `error` before the code that awaited it could listen, and the program exited with 1.

**Cause.** Node.js runs ticks after each event's callback, and again once no microtask is left. Here most events arrive in a microtask, and the engine does not say when those have ended.

**Fix.** `withTicks` surrounds each event of a timer, a file, a socket or a WebSocket. Any other tick waits in a microtask that goes to the back of the queue until it is alone there.
The build finds the length of that queue in the engine's memory, as it finds the collector's settings, and fails if it cannot.

**What failed.** The first version took the vector's capacity, which was 1 too, for its length, and so waited for ever. A vector there has four words, and not three.
Running ticks in a new task was weighed and not built: each round would cost calls to the host, and another event could come first.

**Test.** The probes `ticks` of `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node` compare six callbacks in each of seven places with Node.js. All seven differed before.

**Cost.** While a tick waits, one more microtask for each round of the queue. That was not measured. A program needs a new build.
The callbacks of file calls that end in the same task still all run before the promises that any of them settles.
