# One large layer of 0.3.0 failed the whole backup

**Who found it.** [The design of backups](../backups.md) named it, and an independent review of the journal brought it up again.

**How it showed.** `backup create` failed while any program had a layer of over 1 GiB that 0.3.0 had written.

**The cause.** Such a layer cannot be decrypted in part, so the leader answered a request for 4 MiB of it with all the rest. A client takes at most 1 GiB in one answer.

**The fix.** It is handed out 512 MiB at a time. Pieces of the usual size would have the leader read a layer of 1 GiB 256 times.

**Test.** `a_large_object_of_level_1_comes_in_a_few_parts_of_under_a_gibibyte`.

**Cost.** The leader reads such a layer once for each 512 MiB of it.
