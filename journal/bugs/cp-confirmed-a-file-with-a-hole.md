# `cp` confirmed a file with a hole, after a rewind

**Found by** an independent review.

**How it showed.** A program was rewound while 48 MiB were copied in. `cp` exited with 0, and the file had its name and size, with megabytes of zeros in place of the discarded pieces. A copy of many files could lack some, and a download could join two versions.

**Cause.** The host wrote any piece into the hidden file, and nothing checked that the earlier ones were there. A request's mark should have shown it, but any mark passed while the host had had under 256 writes. A file's version is a count of writes, which recurs after a rewind.

**Fix.** A request's mark now names the program's uid, and the host refuses a read or a write whose mark is of neither its own uid nor its predecessor's, or names a write that it has never had. So a copy goes on across an upgrade, and fails across a rewind.
Apart from that, each piece must begin where the one before it ended. [The design](../copies-and-rewinds.md) has the options.

**Test.** `a_copy_in_either_direction_does_not_go_on_across_a_rewind`, and `a_file_that_lacks_a_piece_is_not_put_in_place`.
