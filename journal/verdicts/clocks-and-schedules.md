# Verdicts: clocks and schedules

| Failure | Verdict | Reason |
|---|---|---|
| A long sleeper's timer loses a whole outage of the metadata store if the leader changes | Fixed, from format level 3 on | [Executors keep the time](../bugs/a-long-sleepers-timer-lost-each-outage.md) |
| It loses up to a second at each change of leader, and that adds up | Fixed, from format level 3 on | The same |
| It loses an outage that no executor outlives | No fix is possible | Only wall clocks could measure that, and one that is ahead would ring the timer early. An alarm is not put off |
| Cron joins a day field such as `*/2` to the other by "or" | Fixed | [New schedules follow crontab, and stored ones keep their days](../bugs/cron-joined-a-stepped-day-by-or.md) |
| Quartz's `0 0 12 ? * 2` means Tuesday, and not Monday | Not a bug | Days are numbered as in crontab, as the manual says. Refusing `?` would break programs that mean it so |
