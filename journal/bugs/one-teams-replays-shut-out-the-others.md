# One team's replays shut out the others, and filled executors

**Found by** an independent review.

**How it showed.**

- Beside 80 traces of one team, another's had no answer after 70 s.
- Beside one team's dry runs of code that hangs, another's took 98 s.
- Forty `fork --before` took 2.5 GiB of an executor of 1 GiB, and ran to their ends for callers who had gone.

By reading, a fork whose replay took over 240 s began again for ever, and `logs` could load 256 sleepers at once.

**Cause.** Traces and dry runs each had a first-come semaphore, and reviews had nothing. The leader never learnt that a caller had left, and could not have told the executor.

**Fix.** [One queue](../pools-and-shares.md#one-queue-for-replays) replaces both semaphores. The leader notices a caller that hangs up, and names each second the replays that are still wanted. So a fork or a dry run can now wait for half an hour.

**Tests.** `an_apps_replays_hold_up_only_its_own_but_no_rollback_and_end_when_nobody_waits`, `a_replay_is_wanted_for_as_long_as_its_caller_waits_and_no_longer`, and those of `crates/net/src/fair_queue.rs`.

**Cost.** An app's listings wait behind its own replays. Its 193rd trace at once on one executor gets a 429. A replay begins again if the leader is silent for 5 s.
