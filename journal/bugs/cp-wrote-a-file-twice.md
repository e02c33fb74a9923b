# `cp` wrote a file twice

**Found by** an independent review of changes to programs.

**How it showed.** The answer to a write was lost while another `cp` sent 140 MB. The repeat put back a job that the program had taken, and the job was done twice.

**Cause.** The host remembers the last 256 writes of all copies together, and took one that it had forgotten for new.

**Fix.** Each reply names the host's last write, and the next request carries that mark. A write is made only if the host remembers all since its mark. Otherwise `cp` sends it again
with a new mark if no earlier try can have arrived, and fails if one may have. The mark follows the bytes that 0.4.0 reads, and nothing changes in what is journaled.

A longer list only moves the limit. Remembering each copy's last write would let that `cp` succeed, but the list is replayed state, so it would have waited for a new format level.

**Cost.** In that case `cp` fails, and says that it cannot tell whether the files arrived. It takes a new command line and a new executor.

**Test.** `a_write_that_may_have_been_forgotten_is_not_made_again`.
