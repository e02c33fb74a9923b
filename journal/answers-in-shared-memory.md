# A tick's answers, from shared memory and into one entry

*This was [measured again, and deleted](a-tick-that-follows-the-load.md#the-other-steps-each-by-itself).*

**The problem.** Each answer cost its worker a write and a `poll`, and woke the executor for a read. In a profile those system calls came to about 20 µs an event, with the executor's wake-ups on top.
The executor then only put the answer aside until the tick's entry was due.

| Option | |
|---|---|
| Two rings for all bytes, and a futex | Not built. A prompt of 500 KB needs large rings or many round trips, and files and hang-ups need the socket anyway. |
| A slot for commands too, with an `eventfd` | Not built. The worker must be woken in any case, so by the profile it would save 7 µs an event, for another descriptor and `epoll` inside the sandbox. |
| **One page for a short reply** | The executor opens it when it passes on gathered events, and closes it when it looks. All else, and any reply that finds it closed, goes through the socket, so there is no doorbell to get wrong. |

A reply says how many of the socket's bytes precede it, which keeps the order. The page is mapped when a program first streams, so restores and sleepers pay nothing. A worker whose reply went there blocks
in `recvmsg`, and so makes one system call less again.

**Trust.** A guest that escapes Wasmtime can write the page at any time. The executor copies each word out once, and parses the copy as it would the socket's bytes. The file is sealed, so it cannot be cut short under the executor.

**One entry.** A program that is sent gathered events joins the present tick (`log/ticks.rs`). At its end all members look for their answers, and the entry goes when the last has looked. A timer for each would have raced with the log's own.

**By itself** it gains less than we had calculated, which was 20 µs. In one cluster that was switched between the two, for windows of 6 s, on a busy machine:

| `tool-loop-dense`, 200 programs, for each event | Wake-ups: guests; I/O thread | µs: guests; I/O thread |
|---|---|---|
| Through the socket | 0.99; 0.95 | 215; 88 |
| Through the page, two windows | 0.86; 0.82, and 0.92; 0.82 | 206; 91, and 227; 91 |

So it saves a tenth of the wake-ups, and **its CPU is within the noise.** In that run entries held fewer chunks than ticks did, which suggests that many answers missed their tick on the crowded cores.
An interpreter's answer takes over a millisecond, and would too. So an answer is now looked for at up to three ticks in a row before it must use the socket. That change has not been measured.
