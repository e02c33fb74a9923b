# A closed pipe was a panic

**How it showed.** An independent review ran `driftwood up --detach | head -1`. The cluster came up, and the command panicked with exit code 101.

**Cause.** Answers went through `emit`, which knows that a reader may leave. About thirty other lines, on both streams, went through the standard `println!` and `eprintln!`, which panic.

**Fix.** The command line's crate uses `anstream`'s macros of the same names, which pass over a closed pipe. `clap` had brought that crate in already. Clippy refuses the standard ones there, so a new command cannot bring the fault back.
A command goes on with its work, and its exit code says how that went.

**Not chosen.** With the default action for `SIGPIPE`, `up` would die half-way, and so would a node whose socket is closed.

**Test.** `no_command_panics_when_its_reader_has_left`.
