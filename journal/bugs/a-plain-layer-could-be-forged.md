# A plain layer of 0.3.0 could be forged on an executor's disk

**Found by** reading, when executors' files were first encrypted.

**How it showed.** A file with any contents and a matching checksum, under the name of a layer that 0.3.0 had stored, was opened in place of the genuine one. The executor then encrypted it, and so made it genuine.

**The cause.** 0.3.0 kept its copies in the clear, and any of them may be a program's last, so they were still read.

**The fix.** Such a file is a miss, and is kept. The pass that encrypts old files writes the store's copy over it. Only if the store answers that its own is missing or corrupt is the file believed.

**Not chosen.** Never believing one, which is tighter, but loses a program whose layer the store had spoilt before the upgrade. Believing them only at the first start: whoever writes the disk can make it look like that.

**Tests.** `a_plain_file_cannot_stand_in_for_a_layer_of_level_1_that_the_store_has`, and `a_plain_layer_of_level_1_opens_once_the_store_has_said_that_it_is_the_last_copy`.

**Cost.** After an upgrade straight from 0.3.0, each executor downloads its layers once more, and until then needs the store to restore them.

**What is left.** Whoever can write an executor's disk can still forge a layer of 0.3.0 that the store has lost, or has had to replace.
