# A TypeScript script that crashed had ended well

**How it showed.** `main()` rejected, the program exited with 0, its state was deleted, and `status` was green.

**Cause.** An uncaught error is logged and the program goes on, which a server needs. With nothing left to wait for, it then
exited as usual.

**Fix.** The program still goes on. But once an error has come up that no listener of `process` took, an exit with 0 becomes an
exit with 1, unless the program is a server. Every `EventTarget`'s listeners now report their errors. The engine's `pipeTo` left a
rejection unhandled whenever a write failed, which would have failed sound programs, so the SDK has its own.

A program whose work could never finish, such as a read of a stream that nobody writes to, used to trap. It now exits as in
Node.js: with 0, or with 13 if its top level is still waiting.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the endings, whose exit codes are compared with
Node's, and the probes `stream`.

**Cost.** A script that logs an uncaught error and then finishes is now `failed`, and stays until it is removed. Pipes run in the
interpreter; not measured.
