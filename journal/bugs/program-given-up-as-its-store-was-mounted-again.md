# A program was given up just as its store was mounted again

**How it showed.** In an independent review, two programs waited for a store whose disk was not mounted. It was mounted while the last executor's answer about one was on its way,
and the other's audit had the witness looked for. The first became `diverged`, with all its layers in the store. The same happened if every executor was paused as the disk was mounted.

**Cause.** The witness had to be seen after everybody had looked in vain, which does not show that they had looked in the store that has it.

**Fix.** The round begins again when the witness is first seen, and a round in which nobody could be asked finds nothing lost. So the last answers are to questions that were asked after that.

A second review showed that a disk which was mounted for a second, and unmounted before the next executor looked, still had a program given up. The leader read the witness, and executors
read the layers, so no number of looks at the witness could rule that out.

So the leader now confirms a loss itself. It opens the store's directory once, and through that handle it must find the witness, and find every damaged layer missing or corrupt.
Executors are as they were. Had they called a store without a witness unavailable, nobody would refill one that has really been emptied.

The witness had a race of the same kind. If the disk was unmounted just after a listing had found it whole, the mount point was given the witness. Both now go through one handle.

**What it does not cover.** A bucket has no such handle, so its witness is read before the layers and after them. A bucket that is swapped out and back between those two reads, and whenever an executor looks, passes for one that has lost them.
S3 cannot tie two reads to one bucket. `expected_failure_no_loss_is_confirmed_whenever_a_bucket_is_swapped_out_and_back` shows it, with a directory in its place.
Layers that were written to the mount point are [another bug](checkpoints-were-saved-in-a-mount-point.md).

**Tests.** `no_program_is_given_up_on_answers_from_before_the_store_was_mounted_again` and
`no_program_is_given_up_whose_store_is_mounted_again_while_every_executor_is_paused`.
`no_program_is_given_up_whose_store_is_mounted_for_only_a_second` shows the second case. With the later verdict, `no_program_is_given_up_whose_layers_the_last_to_answer_has_found_sound` met the scrub,
and took its word on the module for one on the layers. It now counts only answers about the program.
`no_program_is_given_up_whose_store_keeps_coming_and_going` has the disk away whenever an executor looks. On real directories there are
`a_loss_is_confirmed_only_if_the_store_with_the_witness_has_no_good_copy`, `no_loss_is_confirmed_whenever_the_store_is_unmounted_and_mounted_again` and
`the_witness_goes_to_the_store_that_was_found_whole_and_not_to_its_mount_point`.

**Cost.** Up to two more rounds before a program is given up, and more reads of the witness. The leader reads each corrupt layer of such a program, one at a time, and needs the memory for that.
A controller with a `file://` store needs `/proc`. No format or message has changed.
