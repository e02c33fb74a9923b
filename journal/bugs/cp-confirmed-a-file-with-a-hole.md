# `cp` confirmed a file with a hole, after a rewind

**Found by** an independent review.

**How it showed.** A program was rewound while 48 MiB were copied in. `cp` exited with 0, and the file had its name and size, with megabytes of zeros in place of the discarded pieces. A copy of many files could lack some, and a download could join two versions.

**Cause.** The host wrote any piece into the hidden file, and nothing checked that the earlier ones were there. A request's mark should have shown it, but any mark passed while the host had had under 256 writes. A file's version is a count of writes, which recurs after a rewind.

**Fix.** None yet.
