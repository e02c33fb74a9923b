# An upload that hangs holds up other huge layers

This describes 0.3.0. The fix is at the end.

**How it shows.** The store never answers the upload of one layer of over a sixteenth of its executor's memory, but would answer other calls. That executor then uploads, merges, caches, audits and repairs no other such layer
until the upload times out, after 5 s and one more for each MB. Programs go on running on the journal, and restores do not wait. But checkpoints come late, and so does whatever waits for one of those audits.

**Cause.** Huge layers take turns, [so that their copies fit in memory](saving-a-heap-takes-too-much-memory.md). An upload is one request that shows no progress, so a hung one cannot be told from a slow one.

**Why it was not fixed then.** Nothing was built.

- A hung upload still holds its ciphertext. Passing its turn on would let in the copies that the turn keeps out.
- With a shorter limit, a large layer would never get through a slow link.
- An upload in parts would show progress. That is the right fix, but every backend would need it, and the parts of abandoned uploads would have to be collected. It is too large a change to how checkpoints are written to make just before a release.

**The fix.** Uploads now [go in parts, and end when they stop moving](the-store-collapsed-under-eight-moves.md), so they take no turn. To store nodes, an upload holds a few entries of ciphertext.
To S3 it holds up to 128 MiB, and an executor's two uploads of heaps may now do so at once. Files had such parts too, and saving a heap of 128 MiB then took 406 MiB, over the 384 that its test allows. Theirs are now 8 MiB.

**Test.** `an_upload_that_hangs_holds_up_no_other_huge_layer`. Its second layer used to wait 64 s behind one of 60 MB.
