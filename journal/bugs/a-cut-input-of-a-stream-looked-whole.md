# A cut input looked whole to a function in a pipeline, and a hash lost its digest

2027-01-09. Found by an independent test of the guests, made by a model.

| How it showed | The cause | The fix |
|---|---|---|
| A source failed halfway, and the function behind `Duplex.from` or `compose` saved half an upload over the old file | Our own edit to `readable-stream`, which no release has, woke the waiting function with a clean end. | It wakes it with the `AbortError` that the package already has for this. Node.js 20 leaves it waiting, and saves nothing either. |
| `digest` threw after a `pipeline` into the hash | The end of the stream used the state up. | The hash keeps the result for one call of `digest`. |

`platform/completions.js` has a probe for each. They cost nothing, and a program needs a new build.
