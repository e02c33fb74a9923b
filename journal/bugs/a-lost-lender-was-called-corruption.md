# A lender's broken connection was called a corrupt checkpoint

**How it showed.** In the first try of [the full load](../the-full-load.md#the-full-size), executors gave programs up 507 times with
`a page of its memory could not be fetched: the checkpoint is corrupt: the layer's file cannot be read: connection aborted`.

**Cause.** Those programs ran on heaps that were still arriving from a holder, during [a storm of evictions](a-full-fleet-evicts-itself.md). Of 1,480 failed fetches, 1,007 came within 5 s of the lender's eviction. A lender that takes a second over an answer is given up too.
`Lent::read` (`holder/lending.rs`) reports either as `ConnectionAborted`. `Filling::fill` (`paging/download.rs`) turned every such error into `Corrupt::Unreadable`, and so into `LayerError::Corrupt`.

**Nothing was deleted, lost or failed.** Only the words were wrong:

- Reports to the audit, deletions of copies and the step back to a fallback all ask `is_damage`, which was false for this kind of error.
- While a chain is being opened, any error only has the lender shunned for a minute, and the next source tried. The lender verifies its files only if its own read fails.
- Once a worker runs, the error is `Lost::Page`. A restore then tries another source, and a live program is given up and placed again. However often that happens, a program does not fail (`cluster/fleet/give_ups.rs`). Its users wait for a second restore.
- The controllers' logs of both storms have no damage, repair, divergence or revoked replay.

The margin was thin, though. `Corrupt::Unreadable(UnexpectedEof)` does count as damage, since it means a short file, and that is also how TLS reports a peer that has gone. Only the flattening in `Lent::read` kept the two apart.

**The fix.** A transfer that fails is `LayerError::Transfer`, which is never damage, whatever its kind. It reads `the transfer of its checkpoint broke off: connection aborted`.

**Test:** `a_holder_that_breaks_off_is_not_asked_again_and_the_store_takes_its_place` now checks the error.
