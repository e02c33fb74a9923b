# A program was given up while nobody could read its layers

**How it showed.** In an independent review, a program whose layers were missing waited for an executor that was down. The layers came back, but reads of them failed for a time.
An operator forgot the executor meanwhile, and the program became `diverged`, though nobody had found a layer missing for a minute.

**Cause.** An executor that answered `Unknown` still counted as having looked in vain, if it had once done so.

**Fix.** Only its last answer counts.

**Test.** `no_program_is_given_up_on_old_answers_while_nobody_can_read_its_layers`.

**Cost.** While the store is out, `status` calls a lost layer only damaged, and it is asked about every 2 s, not every 30 s.
