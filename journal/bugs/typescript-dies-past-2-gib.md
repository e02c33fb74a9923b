# A TypeScript program trapped at 2 GiB, within its limit

**How it showed.** With `memory = "4GiB"`, a program that had taken 2.2 GiB trapped at its next line of output.

**Cause.** The engine's bindings see its memory as one `ArrayBuffer`, which cannot be longer than 2 GiB. The engine comes to us
compiled.

**Fix.** Every command that reads a TypeScript project's manifest refuses a higher limit. The language is known from the `main.ts`
or `main.js` beside the manifest, or else from the script that the build has attached to the module. The API's deploy makes the same check of the module.

**Tests.** `a_limit_on_memory_that_the_engine_cannot_reach_is_refused`, `a_typescript_module_without_its_source_cannot_have_more_than_2_gib_either`, `a_limit_on_memory_that_the_module_cannot_reach_is_refused`.

**Cost.** None.
