# A lower `memory` kept programs from being restored

**How it showed.** `upgrade --app` to a limit below the module's own size failed six programs of six, and said "6 up to date". A program that had grown by 2.6 GB
since its checkpoint, and was lowered to 32 MiB, was `recovering` for ever.

**Cause.** A restore used the present limit twice: to check the module's size, and to set the worker's `RLIMIT_DATA`. But a replay grows under the limits in the
journal. And the command took any answer for a success.

**Fix.** The module's size is checked when a program that has never run goes live. `RLIMIT_DATA` allows for the most that any guest may have on that executor.
The command reports a program that has failed since it began. A roll looks for those every five seconds and at its end, and they count towards stopping it.

**Tests.** `a_limit_below_the_modules_own_size_stops_a_new_program_and_not_one_that_has_run`, `a_lower_limit_leaves_a_worker_room_to_replay_growth_under_the_old_one`
and `a_roll_reports_a_program_that_fails_after_its_new_code_has_taken_over`.

**Cost.** The backstop against a worker's own bugs is looser for small programs: up to 14 GiB. The guest's limit is enforced as before.
