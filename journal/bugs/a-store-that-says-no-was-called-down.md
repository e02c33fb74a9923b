# A store that said no was called down, or not noticed

**How it showed.** In independent reviews, with deletes denied, `rm` succeeded, the data stayed and `status` was green. A 403, expired credentials, throttling, a missing bucket and
metadata without a quorum were each reported as a store node that is down, and an executor's 403 as a fault of the network.

**Causes.** A failed deletion was only logged, and left to the next scan. Every error but a 404 was one kind. A controller that waited for its metadata had not let itself use the store yet, and its
probe took its own refusal for the store's.

**Deletions.** A counter of failures in a row would be reset by any success, so a policy that denies one prefix would flicker. Up to 64 failed deletions are kept instead, and repeated every 2 s. One that has failed
twice is a problem until that very one succeeds. The old generations that [each leader deletes](../custody-of-the-store.md) make this show within seconds of a start, before there is any program.

**Refusals.** `object_store` has a variant for 403, but gives S3's code only in its text, and a bulk delete's refusal comes inside a 200. So the codes are matched as text, and a test holds that to a
server which answers as S3 does. A new variant of our own error would have had to be handled wherever an outage is retried. The store remembers its last refusal instead, and `status` and executors' vitals read that.
Each node tries a put, a get and a listing when it starts, and after every refusal until they work.

**Not done.** Versioned buckets keep what is deleted, and nothing detects that. Retries have no jitter.
