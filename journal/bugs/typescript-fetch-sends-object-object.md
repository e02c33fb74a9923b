# `fetch` sent "[object Object]" for a stream

**How it showed.** An upload from `fs.createReadStream`, `Readable.from` or an async generator arrived as that text, and the
program saw a 200.

**Cause.** The engine's `Response` held every body, and makes text of whatever it does not know.

**Fix.** `Request` and `Response` share the SDK's own body, which reads async iterables, and refuses a package's imitation of a
Blob or a form.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `body` and `message`.

**Cost.** Not measured.
