# Good JWTs were refused

**Found by** independent reviews.

| How it showed | Cause | Fix |
|---|---|---|
| A provider's new key with no `kid`, or with the old one, got a 401 for 61 s. | Keys were fetched early only if none *could* fit. | A token is refused for its signature only after a fetch that began after it came. |
| After `up --replace` while the provider was down, every JWT got a 503. | The keys were not handed over. | They are, with their age. |
| A key whose numbers end in `=` locked everybody out. | The library refuses it, and it was dropped in silence. | Padding and ordinary base64 are read too. |
| By reading: a token with no `kid` was tried with only four keys. | | It is tried with sixteen. |

**Rejected on paper.** Keeping the keys in the anchor's directory would also cover a restart, but whoever can write that disk could then plant a key.

**Cost.** A forged token waits up to 2 s for its 401, or up to 8 s while the provider hangs, as one with an unknown `kid` always did. Fetches keep their distance of 2 s.
The keys follow the state in a handover between two processes that both know level 3, so an anchor of 0.4.0 hands over none. An anchor that is restarted still has none until the provider is back.

**Tests.** `a_key_works_at_once_though_it_has_an_old_name_or_none_or_is_padded`, `a_successor_has_the_keys_though_their_provider_is_down`.
