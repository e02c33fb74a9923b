# A deposed leader answered from its memory

**How it showed.** In about one simulation seed in 300, `inspect` showed a program that had been removed, after `rm` and `start` had both returned. The
simulation had been taught to ask again.

**Cause.** A leader may have been replaced without knowing it. Commands that succeeded waited for a commit, which shows that, but questions and refusals did not.

**Fix.** Every answer waits for a commit that began after its call. If the metadata store does not answer, the call is refused as unavailable, and the command line
tries the other controllers. Only `status` and the metrics still answer then, and they report that outage, so they are not green.

**Tests.** `a_deposed_leader_answers_nothing_from_its_memory_and_its_status_is_not_green`. The simulation fails a seed with such an answer again.

**Cost.** Each call waits for one write to the metadata store, which calls at the same time share. Not measured. While that store is out, `ps`, `inspect`, `logs`,
`nodes`, `events` and the dashboard's tables are unavailable, where they used to answer. No format changes.
