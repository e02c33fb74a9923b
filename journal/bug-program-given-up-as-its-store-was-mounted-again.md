# A program was given up just as its store was mounted again

**How it showed.** In an independent review, two programs waited for a store whose disk was not mounted. It was mounted while the last executor's answer about one was on its way,
and the other's audit had the witness looked for. The first became `diverged`, with all its layers in the store. The same happened if every executor was paused as the disk was mounted.

**Cause.** The witness had to be seen after everybody had looked in vain, which does not show that they had looked in the store that has it.

**Fix.** The round begins again when the witness is first seen, and a round in which nobody could be asked finds nothing lost. So the last answers are to questions that were asked after that.

A second review showed that a disk which was mounted for a second, and unmounted before the next executor looked, still had a program given up. So the witness must be seen again after that round.

**What is left.** The leader reads the witness, and executors read the layers. A disk that is mounted whenever the leader looks, and unmounted whenever an executor does, passes for one that has lost the layers.
No number of looks rules that out. The program keeps its history, and `retry` starts it. An executor could read both through one handle of the directory, which was not tried.
`expected_failure_no_program_is_given_up_whose_store_keeps_coming_and_going` shows it.

**Tests.** `no_program_is_given_up_on_answers_from_before_the_store_was_mounted_again` and
`no_program_is_given_up_whose_store_is_mounted_again_while_every_executor_is_paused`.
`no_program_is_given_up_whose_store_is_mounted_for_only_a_second` shows the second case. With the later verdict, `no_program_is_given_up_whose_layers_the_last_to_answer_has_found_sound` met the scrub,
and took its word on the module for one on the layers. It now counts only answers about the program.

**Cost.** Up to two more rounds before a program is given up, and twice as many reads of the witness. With 300 lost programs, the last verdict came after 170 s of simulated time in place of 150.
