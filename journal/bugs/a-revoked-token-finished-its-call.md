# A revoked token finished its call

**Found by** an independent review of the operator's tools.

**How it showed.** A token sent the head of `POST /v1/tokens`, was revoked, sent the body 20 s later, and got a new admin token.

**Cause.** The guard looked the token up before the body was read, and the leader trusted that copy of its grant.

**Fix.** The leader looks it up as a command begins, whenever a waiting move, upgrade or fork is about to act, and as it answers. Only a bare "done" is exempt, so that a token can revoke itself.
A time limit on bodies would have left the compile of a deploy, and the minutes of a rescue.

**Cost.** A call whose token ends after it has acted may get a 401. An upgrade that an executor has already been ordered to make goes on.

**Tests.** `no_route_acts_or_answers_for_a_token_that_was_revoked_before_its_body_came` goes through the table of routes. `a_command_that_has_yet_to_act_ends_with_its_token` has expiry too.
