# The audit log missed changes, readings and refusals

**Found by** an independent review of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Ten commands on another team's program left no entry, and a refused `/past` was listed as allowed. | Each handler had to record its own refusal, and readings were recorded before it ran. | The guard records both, from the answer. |
| A `cp` that overwrote a file had no entry. | It counted as a repeated reading. | A request that puts a file in place is a change. An entry for every piece would take 2,000 for a GiB. |
| The journal and checkpoints were read with no entry. | Only `/past` was marked. | They are readings. Objects share one entry a minute, or a backup would overwrite the ring. |
| A collector with `--after` missed confirmed changes after a leader's death. | Entries were listed before they were saved, and the next leader reused their serials. | An entry is listed once it and all before it are saved. |

**Cost.** A caller that hangs up before its refusal is ready leaves no entry. Each call by which a backup or a replay reads the stores waits for one commit of the metadata.

**Tests.** `no_route_shows_a_team_anothers_app_and_the_audit_log_has_each_refusal`, `the_audit_log_has_readings_of_the_stores_and_each_copy_into_a_program`, and
`an_entry_is_shown_only_once_it_and_all_before_it_are_saved`, which needs no race.
