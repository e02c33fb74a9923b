# Two programs changed their standby back and forth for ever

**How it showed.** In a random test of the controller, an independent review saw two programs get a new standby at every tick. Each change has the layers downloaded, audited and deleted.

**Cause.** An owner's programs are spread evenly over its standbys. Two that shared one were both offered to an executor that had none, since either move was fairer. Both moved, and then moving back was.

**Fix.** No program is moved for fairness while another of the same owner has a candidate.

**Test.** `two_programs_do_not_change_standbys_together_and_back_again`. It was not seen on real processes.

**Cost.** An owner's standbys even out one program at a time. Moves to a better rack, and away from a standby that is behind, do not wait.
