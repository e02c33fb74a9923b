# A failure that was undone kept an old key from being retired

**Found by** an independent review.

**How it showed.** A program crashed, and was rewound or retried. After `key rotate`, one object stayed under the old key for as long as the program lived.

**Cause.** The console that is stored at a program's end is deleted only with the program, and the census of keys counted every object.

**Fix.** The census passes over a console unless it is that of a program's present end. Nothing reads any other, and one under a retired key reads as missing, so it is rebuilt if the program fails again.

**What was rejected.** Deleting it. After a `retry` the next console has the same name, so a deletion that is delayed could take the last output of a program that has exited since, and whose history has gone. A name with the epoch in it would cure that, but every reader and every backup would have to know both names.

A second fix for the same bug, `f120b11c`, had the leader sift consoles after the census. It was removed, since this one also allows for a rewind that is not yet saved.

**Test.** `a_console_needs_its_key_only_while_its_program_has_not_run_again`. It was not run without the fix. The review's script was.

**Cost.** Such an object, of up to 256 KiB, still stays until `rm`. Whoever has both the retired key and the store can read that old output.
