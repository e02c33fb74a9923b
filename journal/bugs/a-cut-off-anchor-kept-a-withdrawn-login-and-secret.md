# A cut-off anchor kept a withdrawn login and secret

**Found by** a review of the front door, and reproduced by an independent review of the operator's tools.

**How it showed.** An anchor had lost the leader, and still had its executors. A `deploy` without `auth` and a `secret rm` succeeded. 20 s later that anchor took the old JWT and sent the old secret.

**Cause.** Only the leader told anchors of the cluster's secrets and logins, and no command waited for them.

**Fix.** The leader also gives them to every executor, encrypted like a program's own secrets and with a version. An executor sends them on each link, and first on a new one. An anchor keeps
the newest, through a handover too. `deploy` and `secret` return once every responsive executor has queued them on its links, so no later effect can overtake them.

| Rejected on paper | |
|---|---|
| Have the command wait for every anchor | Nobody could withdraw a secret during a partition. |
| Have an anchor refuse once it has lost the leader | Users must be served while no controller leads. |
| Carry only the version, and refuse while behind | An executor's word may come before the leader's in a sound cluster, and an effect would then fail. A change to one secret would stop all others there. |

**Cost.** It begins at format level 3. Each change, and each new leader, sends all secrets once over every link: a few KB as a rule, and 512 KiB at most for the secrets. The leader
tells 16 executors in a tick, so that a failover does not wait behind that. A JWT can still be taken while the message is on its way, or while an anchor has no link at all.

**Tests.** `an_executors_word_withdraws_a_login_and_a_secret_and_nothing_older_brings_them_back`, `a_secret_is_withdrawn_only_once_every_executor_carries_that_to_its_anchors`,
`credentials_go_on_each_open_link_and_first_on_a_new_one`.
