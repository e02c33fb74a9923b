# A program could drive the operator's terminal

**How it showed.** `logs`, `dev`, `run` and `replay` passed on whatever escapes a program printed, and errors quoted a module's names as they were. A terminal obeys those: they can
rewrite the screen or set the clipboard. Only `inspect` and backtraces had been cleaned, each by itself.

**Fix.** Everything that a command prints, and every error, has its control characters replaced in one place (`terminal.rs`), but for tabs and line endings. JSON escapes them instead, and so loses nothing.
`run` and `replay` still give a file or a pipe the very bytes.

**Tests.** `no_command_prints_a_programs_terminal_escapes`, on a pseudo-terminal, and `no_control_character_gets_through_wherever_the_stream_is_cut`.

**Cost.** A program's colours and progress bars show as `�` and text. `GET /v1/programs/NAME/logs` has the bytes as they were.
