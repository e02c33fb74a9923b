# Answers showed more than a token may see

**Found by** a reading of the design, and reproduced by an independent review of the operator's tools.

**How it showed.** A `read` token saw the URLs and keys of a rescued parent's effects. `status` named the stores' nodes to a token for one app, and with no leader to a revoked one.
It also counted every team's programs. An `admin` token for one app got `/past`, and `secret list` named the other apps of a shared secret.

**Cause.** Each handler redacted for itself, and what was added later went out as it was.

**Fix.** Handlers return whole values, and `api/filter.rs` filters them as they become JSON. A type with no rule does not compile, and JSON that goes around the filter is withheld.
`status` is finished by the controller that was called, which may not know the grant. It gives an issued token the problems' text only if a confirmed leader has vouched for it.
Refusing such tokens while nobody leads was rejected, since monitors most need `status` then.

**Cost.** While no controller leads, or one of 0.4.0 does, an issued token is told only the kinds of the stores' problems. So is a revoked one while none leads.

**Tests.** `no_route_shows_a_team_anothers_app_and_the_audit_log_has_each_refusal`, `a_read_token_is_shown_no_effect_of_a_rescued_parent`,
`an_issued_token_is_told_only_the_kinds_of_problem_unless_a_leader_vouches_for_it`.
