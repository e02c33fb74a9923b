# An executor that ran out of descriptors deleted the last good copy of a program

**How it showed.** The store had lost a sleeper's layers, and its executor had no descriptor to spare for two seconds. A request came,
both cached layers were deleted, and the program was `diverged` for good.

**Cause.** The cache took any failure to open or read a file for damage. It also deleted a file that it had failed to replace, and a layer
that only a newer build could read.

**Fix.** `Corrupt::is_damage` is the one rule: only a checksum, a file that is too short or a definite "not found" proves a copy bad. Any
other error is a miss. The file stays, and is read again before anything relies on it. In the same spirit:

- An audit that could not read this disk's copy answers "unknown", so the program is not given up for lost.
- A restore that waits for the store keeps trying such a copy too.
- A read error in a worker or during a download is the machine's fault, and no divergence or damage to the store.
- Trouble with one file no longer hides all the others from a cache that is starting.

**Tests.** `a_copy_that_can_be_neither_opened_nor_replaced_for_a_while_is_kept`, `a_copy_that_its_reader_could_not_read_is_kept`,
`a_last_copy_that_cannot_be_opened_just_now_is_not_called_damaged_and_repairs_the_store`.

**Cost.** If the store has lost a layer and the only other copy is on a disk that fails every read, the program waits, with the damage
in `status`, where it used to be `diverged`. No format changed. Speed was not measured.
