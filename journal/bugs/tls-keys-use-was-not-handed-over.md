# A TLS 1.2 key's use was counted anew after a handover

**Found by** reading, when that key's limit was changed from records to blocks.

**How it shows.** A connection that outlives replacements of its anchor can encrypt more than 256 GiB under one AES-GCM key.

**Cause.** The count was left out of the state, since level 2's layout has no room for it.

**Fix.** From level 3 on, the counts follow the state, and each idle user's. From an anchor of 0.4.0, every record so far is taken for a full one, as that anchor did.

**What would not do.** To make that estimate always would reset sound connections with many short records at the next replacement.

**Test.** `a_tls_key_is_as_worn_after_a_handover_as_before`.

**Cost.** A few bytes for each connection in a handover.
