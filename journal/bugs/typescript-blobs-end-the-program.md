# Blobs, uploads and gzip ended a TypeScript program

**How it showed.** Leaving a Blob's stream early ended the program, even inside `try`, and `retry` failed the same way. 400
uploads of 1 MB, or some thousands of gzip streams that were cancelled, used up 128 MiB.

**Cause.** The engine closes a Blob's stream after it has been cancelled, and takes the error for a fault of its event loop. It
never frees a `File`, or a compression stream that does not reach its end.

**Fix.** The SDK has its own `Blob`, `File`, `FormData`, `Response` and compression streams. All their memory is the collector's.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `blob` and `form`, and the endings
`uploads` and `abandoned-gunzips`.

**Cost.** Gzip in `fetch` and in the compression streams now runs in the interpreter, as `node:zlib` did already, and is slower;
not measured. `fetch` asks for no compression. `structuredClone` of a Blob now throws. It used to give a copy that had lost its
type.

**What a review found.** The new parser of forms took a file for a text field if it could not read `filename`. It now throws, as Node.js does.
