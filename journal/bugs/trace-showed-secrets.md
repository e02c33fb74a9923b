# `trace` showed secrets

**Found by** an independent review.

**How it showed.** A server repeated a key in an error, and a token with the role `start` read it in `trace`:

- under the name of the fork that a rewind had left, if it was the program's own;
- if the server had written `/` as `\/`;
- if the answer was in `deflate`, or in gzip with a file's name. It was shown as Base64.

By reading, it also showed once it had been changed or removed, if a limit cut it, and if its program was removed during the replay.

**Cause.** The mask had the bytes of the present secrets of whichever program had the name at the end, and passed whatever it could not read.

**Fix.** [Masking](../masking-secrets.md) looks under encodings, by fingerprints that outlast their secrets and follow forks. The worker undoes gzip, deflate, Brotli and Zstandard, and withholds what it cannot. A reading is tied to one program's id, and is refused if that has gone.

**Tests.** `crates/controller/src/masking/tests.rs` has 5,500 seeded cases. `no_encoding_compression_or_cut_of_an_answer_shows_a_secret` and `a_secret_stays_masked_once_it_is_changed_or_removed_and_under_the_name_of_a_fork` use real processes.

**Cost.** Two records have a new field, at level 5. A program with secrets loses the last word of an answer that broke off, and the query of a URL of over 512 characters in a listing. Answers that are compressed files are no longer shown for it. No program's undecodable bodies are.
