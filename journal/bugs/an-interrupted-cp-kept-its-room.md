# An interrupted `cp` kept its file's room for good

**Found by** an independent review.

**How it showed.** After Ctrl-C during a copy of 40 MiB into a workspace of 64 MiB, a hidden file of the full size stayed. The same command was then refused for room, and no command deletes a file.

**Cause.** The first piece took the room of the whole file, under a random hidden name, and only a later piece that failed removed it.

**Fix.** The pieces are gathered in a file with no name. A copy that lacks room takes it from such a file for the same path, or from any that has had no piece for 5 s. After two minutes without a piece, the host drops it by a record. [The design](../copies-and-rewinds.md) has the options.

**Test.** `an_interrupted_copy_gives_its_room_to_the_next_and_in_the_end_to_the_program`.

**Cost.** A copy fails, and says why, if an outage holds it up for two minutes in the middle of a file. Hidden files that 0.5.0 has left stay until the program deletes them.
