# A large checkpoint was refused while copies could have gone

**Who found it.** [A review of disks](../review-of-layers-disks-anchors-and-python.md), by reading. A later one added the last two rows.

| On a nearly full disk | Cause | Fix |
|---|---|---|
| A store of files refused, for good, a checkpoint of over 2 GiB or a 32nd of the disk | Copies give way only until one step is free, and nobody tells them that more is wanted | **Open.** See below. |
| Large writes that began together could take the journal's room | Each looked only before it began | Each part looks again. This has no test of its own. |
| Two checkpoints that did not fit held up all other large ones of their executor | An upload kept its place while it tried again | It gives up its place and its memory until there is room. |
| A holder with no room for a new base gained a file with every checkpoint | It considered only the merge that did not fit | It merges the newest parts that do fit, once there are 16. |

**Rejected on paper.** Asking the executor's own cache for room does nothing about other executors' copies on the same disk. Writing until the disk is full has the effect of a reservation, at gigabytes for each try.

**The attempt that was undone,** "Have copies give way to a checkpoint of any size". The object reserved the free room in a file with no name, so that copies went on giving way. An independent review
showed that one which could never fit had every executor on the disk drop every copy, in vain. Sleepers were put away with none, and one flipped bit in the store then lost one.
The store cannot know how much other processes could free. A refusal loses nothing: the program runs on the journal, and `status` says why.

**Tests.** `expected_failure_copies_give_way_to_a_checkpoint_that_is_larger_than_a_step`, `a_chain_stays_short_on_a_disk_that_has_no_room_for_a_new_base`. The upload's place is by reading.
