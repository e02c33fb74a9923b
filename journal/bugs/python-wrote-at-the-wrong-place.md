# Python wrote to the wrong place in a file

2027-01-08

The first run of the test that writes to SQLite through faults failed after its first upgrade: `wrong # of entries in index`.

| Guess | What ruled it out |
|---|---|
| The hot journal was not rolled back, as old versions of SQLite's dot-file locks would have it | Thirty copies of a database, each taken in the middle of a transaction, all rolled back well. |
| A capture had lost a page of the new second memory | The database also went bad with no fault, and then under `driftwood run`, which captures nothing. |
| The new file system | The same seeds failed at the same transaction with the old `/tmp`. They passed in `:memory:`, and with a cache of 2,000 pages in place of 4. |

So the bug was older, and in the guest. Its C library keeps one WASI stream for reading a file and one for writing it. Each has a position of its own, and both are dropped only
when `lseek` *changes* the offset. After a write, a read and another write with no real seek between them, the second write goes where the first one ended. SQLite does that
when a small cache spills page N, reads N + 1 and spills N + 2. Any Python code that mixes reads and writes on an unbuffered file did too.

`driftwood build` now has the library drop one stream before it takes the other. Making the host share a position between the two would have mended modules that are built already.
But WASI says that streams are independent, and old journals must replay.

Earlier tests of SQLite used `:memory:`, or a database that fitted its cache. The cache of four pages was chosen to force a journal, and found this by luck.

## A lock that outlived its owner

The run before that had failed with `database is locked`. WASI has no locks, so SQLite makes a directory `NAME.lock`, and an upgrade keeps that like any other. The SDK now removes it the first
time that a program opens the database. The host cannot tell it from a directory of the author's. `ATTACH` does not pass through the SDK, so an attached database that was left locked stays so.
