# A plain layer that was put on an executor's disk was accepted

**Found by** reading, in [the design](../encrypting-executors-files.md).

**How it showed.** A cache opened an unencrypted file with a matching checksum under any name. So whoever could write to the disk could forge a heap with no key.

**The cause.** Every file without a signed label was taken for one of 0.3.0's.

**The fix.** A program's plain file counts only under the name of a layer with no tag. Every layer since 0.3.0 has a tag, holders' files have other names, and which layer is wanted is in the metadata. Any other plain file is discarded as damaged.

**Not chosen.** Refusing all plain files above format level 1, or after the first pass that encrypts them. An executor that was down, or whose disk was full, may have a program's last copy in one.

**Tests.** `a_plain_file_is_refused_under_any_name_that_level_1_gave_to_none`.

**Cost.** None.

**What is left.** A layer that 0.3.0 stored can be forged for as long as a checkpoint has it. That release signed nothing on an executor's disk.
