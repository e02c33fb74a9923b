# A token that was put in a URL went into the audit log

**Found by** an independent review of teams, as a lead. It showed on a real cluster at the first try.

**How it showed.** `curl -X DELETE …/v1/tokens/TOKEN`, with the token in place of its id, is refused, so the token stays valid. The audit log then held it whole, as did the leader's own log.

**The cause.** An entry has its call's URL, and the words of its refusal.

**The fix.** Where an entry is made, whatever looks like an issued token is cut down to its id, in the call, its subject and the refusal.

**Test.** `a_token_that_is_put_in_a_url_stays_out_of_the_audit_log`.

**The second fix.** The cluster's own token has no form to know it by, and a percent-encoded one was not recognised. Each call now brings the cluster's token along to where its entry is made, and the text is searched once it is decoded.
A text with no token stays as it was sent. The tests are `a_token_that_is_encoded_in_a_url_stays_out_of_the_audit_log` and `the_clusters_own_token_stays_out_of_the_audit_log`.

A token of under 12 bytes is not hidden. Were it `token`, every entry about `/v1/*s` would give it away. The manual's has 32.
It [now is](a-short-token-or-a-flood-spoilt-the-audit-log.md), where it stands alone.
