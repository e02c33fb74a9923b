# SQLite was locked by a directory

2027-01-09. Found by an independent review, in which a model wrote agents as an author would.

## How it showed

With no fault, a first `sqlite3.connect` to a database that another connection had attached and was writing rolled that transaction back under its owner. The file was malformed for good,
or a committed row was lost. Three more bugs had the same cause: two readers locked each other out, an attached database stayed locked after an upgrade, and a database in `/app` could not be read.

## The cause

Compiled for WASI, SQLite locks a database by making the directory `NAME.lock`. That lock is always exclusive, needs a place that can be written, and outlives its owner. The SDK removed it at the first `connect`
to each path, believing it left over. `ATTACH` does not pass through `connect`, so a live lock was removed.

## The fix

SQLite's methods for Linux turned out to be in the binary too, unused. They settle the locks of one process's connections in memory, by inode, and ask `fcntl` only about other processes. A program is one process,
so `files.wat` grants each such request, as Linux would, and `hooks.wat` selects those methods. No lock is stored, so none can be left over, and `sqlite_locks.py` is gone.
This needs `stat` to give [the right inode](python-paths-were-text.md). The first plan was to write the five levels of locks anew in WebAssembly text. Reading the decompiled binary made that needless.

| Its neighbours | Now |
|---|---|
| A wait for a lock held up every thread, so the holder could not release it | SQLite's sleep is the scheduler's. It has no mutexes here, so other threads are kept out of a connection that waits. |
| A file in WAL mode was "not a database" | With no log or an empty one, it is read as an ordinary file, and becomes one at its first write. With a log, the error names WAL and the remedy. |
| Sorting or vacuuming 50 MB filled `/tmp` | A temporary file goes to the workspace if that has more room. The host has no `statfs`, so room is measured by growing a file that is all hole. |
| `cache=shared` silently gave separate databases in memory | Such a URI is turned into one for SQLite's `memdb`. That locks the whole database, where a shared cache locks tables. |

The first test of waiting had three threads in one connection natively too. That stalled in the real CPython until the timeout, probably as one thread waits for the connection while it holds the interpreter's lock.
Natively it now has one.

**The fix had a bug,** which an independent test of it found. `memdb` became the connection's VFS, which `ATTACH` and `VACUUM INTO` inherit, so from a shared database in memory they succeeded and touched no file.
`hooks.wat` now marks such a connection in its open flags, and gives what it attaches the default VFS. Never passing `memdb` on would be simpler, but a program that chooses it inherits it natively too.
The test below has a case for each. The cost is that `hooks.wat` knows where a connection keeps those flags.

## Tests and cost

`archives_temporary_files_and_sqlites_files_and_locks_are_as_on_linux` compares with the real CPython. `a_database_that_is_written_throughout_stays_sound_and_agrees_with_the_heap` upgrades in a transaction.

A program needs a new build. `hooks.wat` knows the distance between two tables in the pinned interpreter, so a new componentize-py needs it looked up again. A temporary file costs up to 70 more calls to the host.
