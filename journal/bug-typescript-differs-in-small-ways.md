# TypeScript silently differed from Node.js in small ways

**How it showed.** An independent review compared the two. So did 942 of the web-platform-tests, for headers, requests, responses, Blobs and forms.

| What differed | Cause, and fix |
|---|---|
| A function's or a class's `name` was `search2` or `_Response` | The bundler renames what clashes. It now restores each name, and the build drops those calls that change nothing. |
| `Headers` joined cookies with a comma | The engine's follows the standard to the letter. Ours extends it. |
| Errors with different causes were deeply equal, as were different Blobs and forms | The package compares only enumerable properties. It is given the rest, and throws on a request or a response. |
| A locked body counted as used | The engine told only whether a stream was either. [The new streams](bug-typescript-shared-object-keeps-a-context.md) tell which. |
| A `clone()` made after `.body` shared its chunks | They are copied. |
| Credentials in a request's URL were dropped, and wrong arguments to `Blob` and `FormData` ignored | They throw. |
| `zlib` ignored `finishFlush`, and `Buffer.byteLength` decoded malformed text | Both do as Node.js does. |

Of those web-platform-tests that Node.js 22 passes, 14 still fail. Nine fail with an error, for want of byte streams, `data:` URLs or `MessageChannel`. Four count a
proxy's traps or give `Headers` a symbol as a name, and in one a header is added to `Response.error()`, which Node.js refuses. Node's own suite, and the web's tests of streams, were not run.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`.

**Cost.** A call for each function that was renamed, and for each class. Not measured.
