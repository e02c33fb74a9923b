# The API differed from its reference

**Found by** an independent review of the operator's tools. The last row was a recorded cost of [an earlier fix](answers-showed-more-than-a-token-may-see.md).

| How it showed | Cause | Fix |
|---|---|---|
| `POST …/stop` with `{"id": 999}` stopped another program | Handlers that need no body never looked at one | The table of routes marks each such change, and anything but an empty body, `null` or `{}` is refused |
| A bad `id` or method got plain text, or nothing | axum's own rejections | One layer turns every such answer into a refusal, with its status |
| Redirects of the program `chat/..` left its address, with the ticket | Clients resolve dot segments, encoded or not | No new program or ticket can have `.` or `..` as its name. Refusing them everywhere would have left an existing one beyond `stop` |
| An audit entry ended before its verb | Calls were cut at 400 characters, and a name can take 600 | They are cut at 1,000 bytes |
| With no leader, `status` told a revoked token the kinds of the stores' problems | Only a leader knows of revocations | An issued token is then told only that nobody leads. A follower's copy of the tokens would not do, since it may lack the last change |

**Cost.** While no controller leads, a monitor needs the cluster's token to learn which store is at fault.

**Tests.** `a_malformed_call_does_nothing_and_gets_a_refusal_in_json`, `an_audit_entry_has_the_whole_call_for_the_longest_name`, `with_no_leader_a_revoked_token_is_told_nothing_of_the_stores`.
