# Slow commits passed for an outage, and every command failed

**Found by** a refusal in CI, and shown by an independent review of the leaders.

**How it showed.** Each sync of the embedded metadata took 0.8 s. `nodes` and `ps` failed after 30 s with "the metadata store does not answer", though every commit landed.

**Cause.** Each answer waits for a commit, which is three syncs, and was refused once any commit had taken 2 s.

**Fix.** A command is refused only once the commit has also taken three times as long as the slowest of the last few, or 9 s. `status` still reports a commit of over 2 s.

**What was rejected.** A longer fixed limit. In a real outage, commands would be taken for that long, fail, and then take effect when it ended.

**Test.** `commands_wait_for_a_store_whose_every_commit_is_slow_but_not_for_one_that_is_out`.

**Cost.** The first slow commit still gives a 503, which the command line repeats. Just after an outage, a second one is reported to commands after 9 s.
