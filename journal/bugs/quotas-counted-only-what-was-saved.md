# Quotas and limits counted too little

**Found by** an independent review of the operator's tools. None needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| `retry --app` ran 12 programs under a quota of 2. | The quota counted programs by their state in `ps`, which follows the *saved* record. The command sends 64 retries before the first is saved. | A program counts while any record that a leader could find has no outcome. |
| `upgrade --app` reached 1,024 MiB under 576 MiB. | The quota was checked when an upgrade was ordered, and charged when it ended. | A program's memory is the larger of what it has and what has been ordered. |
| One user's JWTs created 19 programs in 57 s, with `creates_per_minute = 10`. | It was a bucket that began full and refilled all the while. | The leader counts the creations of the last minute. |
| After 6,300 quotas, `cordon` and `drain` hung for good. | Quotas are in the settings' record, and had no limit. | A new quota is refused beyond 512 KiB. One that exists can always be changed or removed. |

The first two are one sum, `Program::totals`, which is derived from the program whenever that changes. So an upgrade that is called off gives its memory back with no code of its own.

**Rejected on paper.** Counting only by the latest record would free a place before the end is saved, and a leader that died between two commits would leave the app over its quota.
A record for each quota would lift the limit, but is a new format. Calling the bucket "a burst of N" in the manual would have weakened a promise.

**Cost.** The leader keeps a few dozen bytes for each creation of the last minute, and a new leader still counts afresh. A user who has used up a minute's allowance waits for up to a minute, and not for one Nth of it.
A restore adds the backup's quotas without that limit, so two clusters that each have thousands could still overfill the record.

**Tests.** `a_retry_counts_towards_the_quota_before_it_is_saved`, `an_upgrade_counts_towards_the_quota_from_when_it_is_ordered`, `quotas_are_refused_while_the_settings_can_still_be_saved`.
`one_user_creates_only_so_many_programs_in_a_minute` had asserted the bug: a third program after 30 s, under a limit of two a minute.
