# An executor that was shutting down took no program back

**Who found it.** An independent review of failovers. Seed 134 of the simulation met it too, once an unrelated commit had shifted its timing.

**How it showed.** One of two executors got SIGTERM and moved its program to the other, which then lost power. The user waited for 60 s beside a healthy executor.

**The cause.** An empty executor that was leaving counted as safe to kill, and so got nothing. But it was not dismissed either, until the silent heir had verified the program's copies.

**The fix.** It counts as safe to kill only once it has been dismissed. Until then it takes programs that have nowhere else to go, as it does before it is empty. One that an operator has drained is as before.

**Test.** `an_executor_that_is_shutting_down_takes_a_program_back_if_its_heir_falls_silent`.

**Cost.** Its shutdown then waits for another executor, or for `--leave-within-s`.
