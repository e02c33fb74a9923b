# One team could use up the leader's pools

**Found by** a review of the front door, and reproduced by an independent review of the operator's tools. Waiting commands, lookups and `cp` were found by looking for the same mistake.

**How it showed.** After about 50 secrets of 5 KiB from one limited token, no other team could set one. After a million tickets for names with no program, no other app got one.
By reading: four slow modules held up every deploy, and the holder of a revoked ticket could keep the leader making empty commits.

**Cause.** Each limit was for the whole cluster, and went to whoever came first.

**Fix.** The rule that anchors already used for memory is now one function, `share_of`: a holder may have three quarters of what the others have left. It covers secrets, reservations, waiting commands, waiting lookups and steps of `cp`.
Secrets and commands are counted for a limited token's apps together, and the operator's token has no share. A team gets two of the four compilers.

A refusal of a lookup must wait for a commit, in case the leader has been deposed. Only one refusal in a tick now asks for that, and the others share it or the next.

**Rejected on paper.** An equal share for each app would shrink whenever another is deployed, and nothing can be taken back. A new kind of quota would protect nobody by default.
A share of the secrets for each app, whoever sets them, would have refused a cluster with one app what 0.4.0 allows it.

**Cost.** An app alone gets 750,000 reservations and not a million, and a team 192 KiB of secrets and not 256. What is held already stays. Every app may have 1,000 reservations even beyond the million, which 0.4.0 may have filled.
A refusal may take 50 ms longer. Several greedy holders together still leave little: three leave a sixty-fourth, and two take all compilers.

**Tests.** `a_team_with_many_secrets_leaves_room_for_anothers_and_can_replace_its_own`, `an_app_with_many_tickets_leaves_room_for_anothers`, `a_team_whose_commands_wait_leaves_room_for_anothers`,
`an_app_whose_lookups_wait_leaves_room_for_anothers`, `an_app_with_many_slow_modules_leaves_compilers_for_another`, `refusals_share_their_commits_however_fast_they_are_asked_for`.
