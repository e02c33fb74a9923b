# The tickets of a name with no program could not be revoked

**Found by** an independent review of the operator's tools.

**How it showed.** `rotate-url` and `rm` said that there was no such program, and the leaked ticket then created it. The manual's way round, to start it first, raced with the thief.

**Cause.** Only `app rm` deleted a reservation.

**Fix.** Both commands delete the name's reservation. That alone is not enough, since the next ticket for the name could get the same tenure and revive the old one. So a program id is skipped, as in `app rm`.

**Test.** `a_ticket_can_be_revoked_before_it_has_made_its_program`.
