# The manual for authors, cut by a third

2027-01-10. This follows [the manual's shape](the-manuals-shape.md).

**The problem.** Two days after that rewrite, the pages for authors had grown from 9,400 words to 14,100. Each feature and each fix had added a sentence for its own corner, such as
"If it cancels a request just as you refuse it, its later waiting requests are refused as well." Such a sentence is true, and gives its reader nothing to do. Meanwhile five things that an independent review had looked for were still missing,
the quick start needed a paid key and stopped before `trace` and `rollback`, and only one page's code was run by a test.

**Options.**

| | Why, or why not |
|---|---|
| Shorten each sentence | That is how the private vocabulary came about. |
| Move the corners to a page of fine print | The count falls only on paper, and the page would go on growing. |
| **Keep what changes what an author writes or types** | Chosen. Numbers went to one table in `docs/reference/limits.md`, promises were in `docs/guarantees.md` already, and the rest is listed below. |

| Words, by `wc -w`, with code | Before | After |
|---|--:|--:|
| The index, the quick start and the concepts | 1,432 | 1,258 |
| Writing an agent, and the three languages | 3,190 | 1,594 |
| Calls, sub-agents, files and time | 3,277 | 1,699 |
| Users, logins and the tutorial | 2,245 | 1,456 |
| History, forks, upgrades and releases | 3,935 | 1,878 |
| Recipes | 0 | 895 |
| The new table of limits | 0 | 334 |
| **All** | **14,079** | **9,114** |
| The README | 619 | 550 |

`variables.md` became a section of `upgrades.md`, since nobody needs one without the other. `concepts.md` defines twelve terms, and five more are defined where they are used: *fork*, *held*, *paused*, *ticket* and *in doubt*.
The differences from native Python and Node.js were cut least, because a guarantee says that there are no others than the documents name.

## What was cut, and still holds

The pages as they were are in commit `c3219adc6`.

| Page | No longer said |
|---|---|
| Calls | A path is ambiguous if it has `..`, `//`, `;`, `\`, or an escaped `.`, `/` or `%`. A private address under a wildcard gets a 502, and so does a secret that is bound elsewhere. A bundled SDK's repeats are [matched by content](naming-calls.md), which errs towards the 424. |
| Closed requests | A later request waits a round trip, or 20 s if the anchor is silent, and 35 s under `retry = "never"`. A failure or a `stop` leaves the last request to its anchor after 17 s, and only `stop --force` gives any up. A client that always reads counts as having waited once the program is idle. See [closed requests](closed-requests.md). |
| Resumed answers | The requests that Driftwood sends for the rest, and [what makes an answer whole](review-of-whole-answers.md). It waits up to a minute as `Retry-After` asks. It cannot resume after a redirect, an event with no id, unasked brotli or zstd, or a request in HTTP/1.0. MCP's revision 2026-07-28 has no resumption. |
| Sub-agents | A `DELETE` waits for a child that cannot be rebuilt, and drops closed calls to one that has been full for 25 s. A `PUT` can get a 409 if over 256 children are removed meanwhile. A removed parent's children lose its own secrets. |
| Forks | A refused request's repeat is refused too. A paused program's inherited connections are silent until its release. Without a history, an unfinished turn's start is kept for 15 minutes of computing, and old code for two checkpoints. A rewind sets a cancelled alarm again. Turns that were left behind can be forked from, and not rewound to. |
| History | Turns go in batches, so one may stay an eighth longer than `keep`. `size` leaves out what recovery needs. Old checkpoints are [thinned](history.md#thinning). A trace undoes plain gzip only. |
| Upgrades | What counts as a constant, and that containers are filled in place: see [carrying variables](carrying-variables.md). Classes with `#private` members cannot be carried. An interrupted upgrade is tried five times. A program with files cannot be upgraded while the checkpoint store is down. An effect whose rule has changed is not attempted again. |
| Releases | Each executor upgrades four programs at a time, and held ones last. A canary gets no more programs after three failures. A rollback passes over a revision that no program had. The last two upgrades' moments are kept, and each keeps its data key from being retired. A program that never got past its start cannot be brought back. |
| Users | The anchor rewrites `Location`, `Content-Location`, `Refresh` and `Link`, and removes `Referer` and headers that apply to a whole host. An `EventSource` gets a 200 that breaks off in place of a 503. A silent user is absent after 12 s. `rotate-url` closes with 1008. |
| Logins | If a request has both a header and `?ticket=`, the query counts. A ticket for a name with no program is for the next one. `cp` counts as use, and an upgrade or a move does not. |
| Files | An interrupted `cp` may leave a hidden `.driftwood-cp-…`. Owners and times are not copied, and `cp` is refused beyond seven eighths of the program's share. Names are UTF-8, times begin in 1970, and a directory has size 0. |
| Time | Clocks move in steps of about 100 µs, and random numbers are ChaCha20's. A program handles 64 alarms at a time, and an executor wakes 64 programs at a time. |
| Languages | The tested versions, which the tests' lock files have. Python's shared libraries can fill 108 MiB, and some native modules [have stand-ins](python-extensions.md). Which build of a package TypeScript [gets](bugs/packages-got-builds-with-other-results.md). A component's names resolve into `240.0.0.0/4`, its trailers are dropped, and its requests' timeouts are refused. |

## The recipes

| Recipe | Chosen | Not chosen |
|---|---|---|
| An approval | A ticket for one random path, and a function that waits | A table of pending approvals with a handler that carries on: that is the recovery code which the product is meant to spare. |
| A sandbox | Plain HTTP under `retry = "never"`, with the 424 handed to the model | E2B's SDK, which [Python cannot import](bugs/two-python-libraries-failed-the-build.md). |
| Bedrock and Vertex | Their endpoints for OpenAI's SDK, with a bearer token at the anchor. It needs no code, so it serves three languages. | The clouds' own SDKs, which sign with a key inside the program. Signing at the anchor is not built. |
| Tracing | OpenTelemetry over HTTP with `SimpleSpanProcessor` | The batching processor, with which a Python agent never slept in the review. |

The endpoints are from AWS's and Google's documentation. Nothing was run against the real services. The sandbox and tracing have no code in Go.

## How the pages are tested

`crates/driftwood/tests/languages/manual` takes the code out of the pages, so a page cannot drift from a copy.

- Every `driftwood` command in `docs/`, the README, the examples and the templates goes through the real parser, and every manifest in `docs/agents` too. That takes under a second, and runs nothing.
- The quick start's blocks run in one shell, but for `cargo build`. The same test runs the README's agent, and the manifests for Bedrock and Vertex with a change of key.
- One server for each language is put together from the counter, the sub-agent, the alarm and the recipes. Its executor is killed while it awaits an approval and a command.

The three servers' tests take 40 to 150 s of CPU each, most of it to compile. On a crowded machine, the one for Go has passed five times, and those for Python, TypeScript and the quick start twice each, which is too few to call them steady.

The first run found a fault in a page: the sub-agent's `httpx.put` has a default timeout of 5 s, which a child's first start outlasted on a busy machine. The operators' commands are only parsed. The fragments on the languages' pages and the two handlers in `upgrades.md` are not run.

## The pages, and stock libraries

All that a review had listed as missing from the dashboard and the chat page was there, with tests in a browser. Looking at them in Chromium showed three more faults, which are mended:

- A long name was cut short in the table of programs, and still pushed the events' text off the page.
- A turn whose answer went to two users showed each word twice, in a box of its own. Messages are now grouped by connection.
- The Python template logged a traceback whenever a user's connection broke, which filled its page of output.

Each kind of fault in stock libraries that the reviews had found has a fix and a test: [`fetch`'s errors and bodies](bugs/typescript-fetch-errors-and-byte-streams.md), [Gemini Live and Bedrock](bugs/typescript-gemini-and-bedrock-cannot-call.md),
[E2B and Google's credentials](bugs/two-python-libraries-failed-the-build.md), [the client](bugs/the-client-differed-in-five-small-ways.md), [JWT keys](bugs/a-jwt-key-with-a-short-coordinate-locked-everybody-out.md) and [closed pipes](bugs/a-closed-pipe-was-a-panic.md).
Six of the reviews' nine scripts held when run again. The three for `fetch`'s errors, its bodies and Bedrock timed out on a machine with a load of over 300, which shows nothing either way.
