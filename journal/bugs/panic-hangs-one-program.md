# A panic in one program's task hung it, under a green status

**How it showed.** A worker that had been taken over reported CPU times whose sum overflowed. The program then answered nobody and could not be stopped.
With other timing the same numbers overflowed in the supervisor, and ended the whole executor.

**Cause.** Nobody looked at the handle of an incarnation's task, so a panic ended it with no last report.

**Fix.** The task catches its own panic, drops its worker, waits until all that it has appended is durable, and gives the program up, as if the worker had died.
If new code had begun to write under the next epoch, only a seal can settle what was written, so the executor joins again as a new boot.
The supervisor's sums of what workers say saturate.

**Test.** `a_program_whose_task_panics_is_given_up_and_goes_on_with_nothing_lost`.

**Cost.** None known. No format changes.
