# Python wrote only 64 KiB

**The problem.** An independent review saw `os.write` of a larger buffer return 65,536. POSIX allows that, but Linux never does it to a file with room, so much code ignores the count.
`os.read`, `os.pread` and unbuffered files fell short too. The C library makes one call to a WASI stream, and the host's streams take 64 KiB. `node:fs` has calls of its own, and was right.

| Option | |
|---|---|
| Larger pieces in the host | Old programs would read and write differently in replay, so it needs a switch in their state. |
| Wrap `os.write` in Python | Misses `FileIO`, SQLite and extensions. |
| **Repeat the call in the C library** | Chosen. Only new builds change. |

A write goes on for any descriptor, as a blocking one does on Linux. A read goes on only if the descriptor has a position, since another might block with bytes in hand.
An error after the first piece gives the count so far.
