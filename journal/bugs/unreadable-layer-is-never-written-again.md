# A layer that the store could never read was not written again

**How it showed.** An independent review had every read of one file of a `file://` store fail, as on a bad sector. An executor with a good copy audited it ten times, and left it as it was.
Only executors then had that layer, until a checkpoint replaced it, and no former holder could drop its copy.

**Cause.** The error is `Unavailable`, as in an outage, and an audit wrote only what is missing, corrupt, or given up by store nodes.

**Fix.** An executor that has a good copy reads the file once more. If that fails with `EIO`, `EBADMSG`, `EUCLEAN` or `ELOOP`, the object counts as given up, and is written again and read back.
A timeout, or a key that has yet to arrive, still leads to no write: that would add uploads to a store that is overloaded. Reads still call it unavailable, so no program is given up for it.

**What it does not cover.** A disk that takes over 5 s to fail the read looks overloaded, and S3 has no such error. Deleting the object has it written again.

**Tests.** `a_layer_that_the_store_can_never_read_is_written_again` and `a_file_is_given_up_if_it_cannot_be_read_but_not_for_want_of_its_key`. Both use a link to itself, and no real bad sector.

**Cost.** One more read, after an audit has failed to read a file.
