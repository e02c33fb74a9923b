# A fetched body was garbled or refused

**How it showed.** Chunks were saved as "97,110,…" and could not be passed on to a user. `text()` threw on a byte of Latin-1.

**Cause.** The bindings made the host's bytes in a realm of their own, so they were no `Uint8Array`s to the program. The engine's
`text()` accepts only valid UTF-8.

**Fix.** The build has the bindings make all such arrays in the program's realm, for sockets too. The SDK's body decodes with
replacement characters.

**Test.** `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node`: the probes `fetched`.

**Cost.** Not measured.
