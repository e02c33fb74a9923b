# An enrolled executor did not restart without `--join`

**Found by** an independent review of teams.

**How it showed.** The manual says that a restart needs no valid token. It started with a revoked one, but not with none: it looked for its certificate in `--certs`, which has only the authority's.

**The fix.** If `--certs` has no certificate of its own, an executor uses the one that it was given when it enrolled.

**Test.** The end of `an_executor_joins_with_a_token_takes_programs_and_is_forgotten_once_it_has_left`.
