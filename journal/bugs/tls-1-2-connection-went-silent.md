# A connection under TLS 1.2 went silent after 2^24 records

**Found by** an independent review of the clients.

**How it showed.** After 2^24 records, which is 23 hours at 200 events a second, a user got nothing more, not even a close.

**Cause.** AES-GCM's limit is 2^24 *full* records, and was applied to records of a few bytes. TLS 1.2 cannot replace a key, so the write failed. The relay takes a failed write
for a peer that has gone, and waited for the read to say so. But the socket was sound.

**Fix.** Under TLS 1.2 a key counts blocks, and may encrypt 2^34, or 256 GiB. A key that is used up fails reads too, so whoever owns the connection resets it.

**What would not do.** Preferring ChaCha20 helps only with peers that have it. Handing the count to an anchor's successor would change what 0.4.0 reads, and assuming
full records after a handover would end the same connections as before.

**Test.** `a_key_that_is_used_up_is_replaced_or_else_used_no_more`, which used to demand the failure at 2^24 records.

**Cost.** The count begins again when an anchor is replaced in place. Each doubling of what one key encrypts takes two bits off a margin of 57.
