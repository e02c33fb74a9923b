# A Python build with a Rust extension failed under `make -j4`

**Found by** us, in running `make -j4 test-deps` on a fresh machine.

**How it showed.** The first build of `pydantic-core` ended in a traceback: "File name too long: 'warning: failed to connect to jobserver…'".

**Cause.** The SDK asks `rustc` for its folder, and read the warnings with the answer. With a number of jobs, `make` names descriptors that Python does not pass on, and `rustc` warns of that.
A shorter warning made the build download Debian's compiler for no reason. CI's `make --jobs` has no number, and so no job server.

**Fix.** Only the standard output is read. No other command's whole output is used as a value.

**Test.** `a_rust_compiler_that_warns_is_used_all_the_same`.
