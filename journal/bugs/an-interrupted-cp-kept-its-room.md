# An interrupted `cp` kept its file's room for good

**Found by** an independent review.

**How it showed.** After Ctrl-C during a copy of 40 MiB into a workspace of 64 MiB, a hidden file of the full size stayed. The same command was then refused for room, and no command deletes a file.

**Cause.** The first piece took the room of the whole file, under a random hidden name, and only a later piece that failed removed it.

**Fix.** None yet.
