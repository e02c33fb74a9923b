# One node's forged header failed a seal, or cut a log off

**Found by** a test that was written for what [the fix for entries](forged-entry-hid-its-good-copies.md) had left.

**How it showed.** On simulated bookies, one had nonsense for a ledger's header, with a matching checksum. If it answered first, the seal failed as corrupt.
A well-formed header with another start was worse, and had not been noticed: a log of ten committed entries was sealed as empty. A seal also wrote a forged header back to the other bookies.

**The cause.** A header says where in the log its ledger starts. It is not encrypted, and the quickest copy was believed.

**The fix.** The entry after a header decrypts only at its true position, so it is read along with the header. If it contradicts the quickest copy, that gives way to one which some copy of the entry confirms.
A seal writes back only that header. Seals and reads share the rule, in `journal/src/header.rs`.

**Not chosen.**

- Passing over headers that do not parse. It mends the first case alone: with only that, the test's log was still sealed as empty.
- A vote among the copies. A seal must work with a node down, and two copies then have no majority.
- Signing the header. That needs a format level, and would leave out every older ledger.

**A wrong turn,** found by an independent review of the fix. An idle executor's ledger has a header and nothing else. A plain read of the entry that is not there waited 40 ms for a silent bookie, twice,
so the quickest such seal took 90 ms of simulated time, against 19 ms for a ledger with entries. That read is now a `peek`, which ends once the entry cannot have been confirmed.

**Tests.** `a_header_that_is_forged_on_one_bookie_misleads_no_read_and_no_seal`, `no_seal_waits_for_a_silent_bookie_whether_or_not_an_entry_follows_the_header`.

**Cost.** Each read of a header reads and decrypts one more entry, side by side. Not measured. No format changes.

**What is left.** A header is believed if no node has a sound first entry, or if that is written only between the header's read and the fence. And a node that moves genuine entries to other numbers, to fit its header, can still make a log seem to start or end elsewhere.

## The second fix: headers are signed

An independent review pointed out that a format level was no longer an obstacle. From level 5 on, a header has an HMAC of its log, its ledger and its start, under the ring's label key, which no rotation changes.

**The catch** is that a forger can offer a header in the old form. A flag in the chain would have been one more format. But the label of each entry already says which level wrote it, and decrypting checks that.
So an unsigned header is confirmed only by an entry from before level 5. A seal now writes back only the very bytes that it has believed, since it could otherwise spread a header that had been stripped of its signature.

A writer used to append its first header before it had any key. It now waits, and until then its ledger is as empty as a spare.

**Test.** `a_bookie_that_renumbers_an_entry_to_fit_its_forged_header_misleads_no_seal`, which was expected to fail, and now also forges the signed form.

**Cost.** 32 bytes and one HMAC for each ledger.

**What is left.** Logs from before level 5, until the first start of a later build has sealed them. An unsigned header is still believed where no first entry is seen. A ledger's end is guarded only by [marks](../marks-of-logs.md), and scrub and repair still go by checksums.
