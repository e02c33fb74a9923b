# Slow readers, after the program has finished with them

2027-01-01

**The problem.** Once a program had closed a connection, the anchor gave the peer 60 s from the last successful write. An independent
review read steadily at 10 KB/s, and was reset. Linux reports a socket as writable only when a third of its send buffer is free, and the
buffer grows to 4 MB, so at that rate over two minutes pass between writes. Following it up showed three more losses:

- After the last write, the 60 s ran regardless. The kernel goes on sending from a closed socket, but answers any input with a reset.
- When a program was stopped or failed in mid-answer, the reset that marks the answer as unfinished was sent at once, and destroyed
  everything that the kernel had not sent yet.
- `driftwood run` ended a few seconds after its program did, whoever was still reading.

| Option | Why not |
|---|---|
| A longer timeout | It moves the rate at which output is lost, and does nothing about the other three. |
| `TCP_NOTSENT_LOWAT`, so that writes follow the peer closely | More wake-ups for every connection, and it says nothing after the last write. |
| `TCP_USER_TIMEOUT` | The kernel then judges progress, but we still would not know when a reset is safe. |
| **Measure the send queue (`SIOCOUTQ`)** | Chosen. It needs polling, but only for connections that are ending: after 5 ms, and at most a second apart. |

A write or a shorter queue is progress. Input is not, or a peer could hold a connection by talking. A socket is closed or reset only
when its queue is empty, or after ten minutes with no progress.

**Why ten minutes.** The peer's kernel hides progress too: it reopens its window only once a good part of its buffer is free, and nothing
at our end can see reads before that. A peer with a URL can hold a live connection for ever anyway, so the longer wait gives it nothing new.

The executor needed no change. A program may have 256 KiB unacknowledged and the window is 1 MiB, so the anchor already holds all that a
program has written when it ends.
