# A rolling reboot of the metadata nodes passed for a copy

**Found by** an independent review of leaders, which followed the manual's rolling restart on S3. The cluster took itself for a copy, and the next leader declared every anchor dead.

**The cause.** A disk's id was that of its `version-2` directory, which a node sets aside and makes anew after each reboot. Ids were noted only with a confirmed generation, every 30 s on S3, and each note replaced the last.
So two reboots between two generations looked like metadata that had left all its disks at once.

**The fix** has two parts.
- A disk hands its id on to the new directory, in the file `disk-id`. That file also names the directory that it speaks for, so it counts for nothing in a copy.
- The leader notes every new disk that serves beside a known one, every 3 s and whether or not the store answers, and keeps the earlier ones. So really replacing the disks in turn raises no doubt either.

**Not chosen.** The id of `--dir` itself. All three ids would have changed during the upgrade that brings the fix, and so have caused the bug. It would also miss old files that are put back into the same directory.

**Tests.** `a_disk_keeps_its_id_when_its_files_are_set_aside_and_a_copy_has_another`, `metadata_whose_disks_are_all_replaced_in_turn_between_two_raises_keeps_custody`.

**Cost.** One more question to each metadata node, and one more read, every 3 s.
