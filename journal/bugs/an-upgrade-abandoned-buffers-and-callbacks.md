# An upgrade abandoned a file's buffer, and work in a `then`

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** What Python had written to an open file was lost. A reminder that waited in `sleep(15_000).then(remind)` was never sent, though `restart` was empty.

**Cause.** Only the descriptors were closed. A timer inside `new Promise` was not counted, since whoever awaits the promise is, and a `then` awaits nothing.

**Fix.** The old code flushes its files before it answers. The project's `then` and `finally` count as pending until their promise settles, and a timer in a promise counts if it does more than settle that. Python also counts a future's callbacks, an executor's and a scheduler's queue, and an open transaction of SQLite.

To wrap the callback would never end after a rejection, and to wrap the result would add a tick and hide unhandled rejections. So one more reaction is put on the promise that `then` is called on, which is handled anyway. `catch` is left out, or every `main().catch(…)` would need an entry.

**Tests.** `open_files_are_flushed_and_an_open_transaction_makes_it_wait`, and `a callback of a promise` in `languages/typescript/carrying.mjs`.

**Cost.** One more reaction for each `then` in the project's own code. One that never ends, as in `main().then(…)`, must now be in `restart`.
