# TypeScript silently differed from Node.js in small ways

**How it showed.** An independent review compared the two. So did 942 of the web-platform-tests, for headers, requests, responses, Blobs and forms.

| What differed | Cause, and fix |
|---|---|
| A function's or a class's `name` was `search2` or `_Response` | The bundler renames what clashes. It now restores each name, and the build drops those calls that change nothing. |
| `Headers` joined cookies with a comma | The engine's follows the standard to the letter. Ours extends it. |
| Errors with different causes were deeply equal, as were different Blobs and forms | The package compares only enumerable properties. It is given the rest, and throws on a request or a response. |
| A locked body counted as used | The engine told only whether a stream was either. [The new streams](typescript-shared-object-keeps-a-context.md) tell which. |
| A `clone()` made after `.body` shared its chunks | They are copied. |
| Credentials in a request's URL were dropped, and wrong arguments to `Blob` and `FormData` ignored | They throw. |
| `zlib` ignored `finishFlush`, and `Buffer.byteLength` decoded malformed text | Both do as Node.js does. |
| `readline` lost the lines that came before its iterator's first `next`. `events.on` could not be ended while it waited, and `once` swallowed a later `error` | All three were generators, which begin late and end late. They now listen and stop at once. |
| An emitter ignored `errorMonitor`, `captureRejections` and the listener given to `listenerCount` | The package is older than those. It is extended. |
| One bad byte in a query spoilt the good escapes beside it, and `StringDecoder` took several bad bytes for one | Both use the engine's decoder. |
| `write(text, offset, undefined, encoding)` wrote UTF-8. Fractions and ties were rounded otherwise, and `copy` could count below 0 | Mistakes of the package for `Buffer`, which are corrected around it. |
| `pathToFileURL` dropped a final space, and `format` with `unicode` the credentials | Likewise for `url`. |
| `Buffer`'s `write` wrote part of a character that did not fit, and heeded an encoding after an undefined offset | It stops where Node.js does. |

Of those web-platform-tests that Node.js 22 passes, 14 still fail. Nine fail with an error, for want of byte streams, `data:` URLs or `MessageChannel`. Four count a
proxy's traps or give `Headers` a symbol as a name, and in one a header is added to `Response.error()`, which Node.js refuses.

A second pass ran the web's tests of streams, encoding, compression, URLs, events, aborting, timers, cloning and digests. Of the 16,990 that Node.js 20 passes, 153 failed.
Most want `SharedArrayBuffer`, `MessageChannel`, a cloned `Blob` or another kind of error, and 20 an attribute of `TextDecoderStream`, which it now has. The rest remain: three
streams' tests and two of backpressure that observe an order or a prototype, two hosts that should be refused, and the engine's `TextDecoder`, which keeps a BOM after it
has thrown, and mistakes some broken sequences of GBK and ISO-2022-JP, as Firefox does.

Node's own suite could not be had. In its place, 26,000 random calls into `buffer`, `string_decoder`, `path`, `querystring`, `url`, `util`, `readline`, `zlib`, `fs` and `events` were compared with
Node.js, for two seeds. What still differs is input with no meaning: emoji in base64, a search for text that is not in its encoding, and places or values out of
range, of which Node.js refuses more. And the loose `assert.deepEqual` throws on some pairs that Node.js accepts.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`.

**Cost.** A call for each function that was renamed, and for each class. Not measured.
