# What counts as a failure, and how more memory rescues a program

2027-01-01

An independent review found two ways to lose a conversation. A Go panic is an exit with code 2, every exit
counted as `exited`, and an exited program's checkpoints and journal are deleted. And the advice for a program that had
run out of memory, to raise `memory`, could not work: a program kept its first limit for life, so `retry` failed again.

## Any exit with an error is a failure

A trap is rare in the three languages that we support. A Go panic, an uncaught exception in Python or JavaScript and a
component's error result all print something and exit, and nothing tells them from a program that chose its exit code.
So every code but zero is `failed`. The price is that a script which exits with 1 on purpose keeps its state until `rm`.

Such an exit used to close every connection cleanly, so an answer that was cut short looked complete. Now peers get what
was written, and then an abnormal close.

The panic's text stays in the checkpoint store, with the rest of the console, and `inspect` fetches it from there. Putting
it in the program's record would have been simpler. But it can hold a user's words, ZooKeeper's logs outlive `rm`, and
`ps` would carry it for every program.

## The limit is an input

| When a guest asks for more than its limit | Verdict |
|---|---|
| `memory.grow` returns −1, as it does elsewhere | The guest then acts on the refusal, which is in its past for good: it has printed "out of memory" and exited, or lost data to a `MemoryError`. A faithful replay must refuse again, so nothing rescues it. |
| **It is stopped before it sees any answer** | As before. Up to that instruction it has done just what it would do under any higher limit, so going on contradicts nobody. |

That left the question of which limit a replay obeys.

| | Verdict |
|---|---|
| The program's present one | Right while limits only rise. After one is lowered, a faithful replay traps and is called diverged. |
| None | A replay that has gone wrong could take 4 GiB, and one that runs on past its last chunk would get what the live program was refused. |
| **The one that the journal gives for that moment** | Chosen. A change is a record, made when an incarnation goes live with another limit or is told of one. The limit is in checkpoints too. |

Records are placed between host calls, and growth is not a host call. Two rules follow:

- A replaying guest runs on past the end of a chunk, up to its next call. If it meets the limit there, it waits, because the
  next chunk may begin by raising it. A trap at that point would make every later replay of a rescued program diverge.
- A lower limit holds only from the next host call on, since the guest may have grown before the record was admitted.

`retry` takes the `memory` of the app's latest deployment if that is more, and nothing else from it. It cannot help a program
that is already at 4 GiB, or whose module declares a maximum of its own.
