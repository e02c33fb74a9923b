# A program was given up just as its store was mounted again

**How it showed.** In an independent review, two programs waited for a store whose disk was not mounted. It was mounted while the last executor's answer about one was on its way,
and the other's audit had the witness looked for. The first became `diverged`, with all its layers in the store. The same happened if every executor was paused as the disk was mounted.

**Cause.** The witness had to be seen after everybody had looked in vain, which does not show that they had looked in the store that has it.

**Fix.** The round begins again when the witness is first seen, and a round in which nobody could be asked finds nothing lost. So the last answers are to questions that were asked after that.

**What is left.** A disk that is mounted, and unmounted again before the next executor looks, can still have a program given up. It keeps its history, and `retry` starts it.
(`expected_failure_no_program_is_given_up_whose_store_is_mounted_for_only_a_second`)

**Tests.** `no_program_is_given_up_on_answers_from_before_the_store_was_mounted_again` and
`no_program_is_given_up_whose_store_is_mounted_again_while_every_executor_is_paused`.

**Cost.** Part of one more round before a program is given up.
