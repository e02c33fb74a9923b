# AsyncLocalStorage in an engine with no hook on `await`

2027-01-01

An independent review tried four TypeScript frameworks, and three failed or were wrong without a word. The OpenAI Agents SDK
keeps the current trace in an `AsyncLocalStorage`, and LangGraph finds its stream and its `interrupt` through one. We had none, and
bundled the packages' builds for browsers, which do without.

A native `await` calls no function that JavaScript can replace, and the engine comes to us compiled.

| Option | Result, in the review's prototype of 1,400 checks |
|---|---|
| Wrap `Promise.prototype.then` | Cannot work: `await` does not call it. |
| Have esbuild lower `await` to `then` | 50 checks failed. |
| Build the engine ourselves, with a hook | Not tried. Authors would need a C++ toolchain, or a download from us. |
| **Rewrite each async function to put its context back** | All passed, at no cost that could be measured. |

The rewriting is in `sdk/js/build/rewrite.js`. It adds no promise, so the order of microtasks does not change. A project that never
mentions `async_hooks` is not rewritten.

Going through the places where a function can resume showed three cases that the prototype's checks did not reach.

- **A `catch` or `finally` is also entered without any suspension.** Restoring there every time would hand a stale context to
  whoever is on the stack. So the saved context is kept only while the function is suspended.
- **A thenable's `then` is called from a job of the engine's,** in whichever context the job before it left. Query builders do
  all their work there. An awaited or returned thenable is now bound first.
- **A generator runs in the context of whoever calls `next`,** which LangChain relies on. A plain `yield` therefore restores nothing.

A function also puts back the context that it found, when it is suspended or ends. It did not at first, and
[one request ran in another's context](bugs/typescript-request-sees-another-context.md).

Node.js is the oracle. `tests/languages/typescript/platform` runs on both, and the outputs must be equal.
