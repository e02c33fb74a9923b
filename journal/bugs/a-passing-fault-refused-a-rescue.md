# A passing fault refused a rescue or an upgrade

**Found by** an independent storm of faults, while workers were being killed.

**How it showed.** `fork` failed with "module cannot be loaded: Connection reset by peer".

**Cause.** The search for a rescue turned every error into text, which the leader took as final. If the fault struck while an earlier checkpoint was surveyed, the search went on without that one. An upgrade likewise blamed the new code for any trouble of its executor but a lost worker.

**Fix.** `RestoreError::may_pass` says which errors are the machine's. A rescue then begins again, up to six times, and an upgrade counts as interrupted, which the leader tries again.

**What was rejected.** Trying for ever: a guest can be what kills its worker.

**Test.** `a_worker_that_once_cannot_be_started_refuses_neither_an_upgrade_nor_a_rescue`.

**Cost.** A rescue that can never load its module fails about 6 s later.
