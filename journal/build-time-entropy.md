# Random numbers drawn during a build

2027-01-01

A Python build imports libraries and saves the memory. An independent review found that with `import numpy.random`, every program drew the same
number, and that after one `uuid_utils.uuid4()` at import, every program drew the same next UUID. That breaks promise 12.

| Option | |
|---|---|
| Reseed the generators that we know | Fixes those two, and leaves the next one to be found in production. |
| Run `os.register_at_fork` hooks | A start is much like a fork, but NumPy has no such hook, and `uuid-utils` registers one only if `os.fork` exists. |
| Fail the build at any draw | `openai` draws a key when it is imported. |
| Load whatever draws when the program starts | Always right. This was built first. |

The guess was that few libraries draw, so the last option would seldom cost anything. The first project tried had three that do: `openai`, and
two modules of OpenTelemetry, which the MCP SDK and others import. Leaving them out meant that each program compiled most of its framework for
itself.

All three were a constant, such as `_KEY = os.urandom(32)`. So that statement is now run again at start, if the value is immutable, is referred to only
by modules' variables, and has not been read. The first test of "not read" followed names through the source, and rejected OpenTelemetry because a class that
is instantiated at import has a method that could read the key. The test now asks whether such a function has run, which CPython gives away by rewriting its first
instruction. Anything else falls back to being loaded at start.

Draws by extensions are seen through their import of `getentropy`. Rust draws 16 bytes for the keys of its hash tables while an extension starts, and
those are let through, as are all draws by six parsers and containers. Python's own hash keys cannot be changed in a saved heap either. The cost is that
someone who learns one program's keys can choose colliding keys for the others of that build, as with any server that forks.
