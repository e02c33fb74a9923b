# A rewind straight after a rewind dropped a turn without naming it

**Found by** an independent review.

**How it showed.** With no turn between two rewinds, the second could drop an answered turn and say that it had left only "its end" behind. `trace` then marked the wrong turns as left behind, for good. The program's memory was always right.

**Cause.** One value served two ends: the turns to report, and the entry for the program's list of rewinds. The list needs the highest number that has been used, and the report the last turn that the program has. Those are the same only if a turn has followed the last rewind.
Where two lines of turns part was also worked out only for moments in the archive, and then patched into a result that had been made without it.

**Fix.** `Past::parting` gives both, and every moment goes through it, wherever it is kept.

**Test.** `every_sequence_of_turns_and_rewinds_names_what_it_drops_and_knows_what_it_has` plays all sequences of nine steps. It was written with the function, so it was never seen to fail. The review's script was.
