# A short token went into the audit log, and a flood emptied it

**Found by** an independent review, among the limits that `SECURITY.md` listed. What follows is from reading the code, and was not run on 0.5.0.

**How it showed.** A cluster's token of under 12 bytes that was put in a URL stayed in the entry. And any token could push out every entry of a kind, with 16,384 calls.

**Cause.** [Hiding a short token everywhere](a-token-in-a-url-went-into-the-audit-log.md) would leave gaps in our own words, which give it away. The rings were first in, first out.

**Fix.** A short token is hidden where it is a whole segment, parameter or quoted name. A token that has three quarters of a ring overwrites only its own entries. To stop recording it instead would let it flood first and act afterwards. Equal shares for all tokens would let those that were revoked long ago crowd out the ones in use.

**Tests.** `a_short_token_is_hidden_where_a_caller_has_put_it_and_not_in_our_own_words` and `a_flood_of_one_tokens_calls_leaves_the_newest_quarter_of_the_others`.

## What is left

A token can push out its own earlier entries, and two can push out all. Any bounded log has that limit, so the leader also writes each entry to its own log.
