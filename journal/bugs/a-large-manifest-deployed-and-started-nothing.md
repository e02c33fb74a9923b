# A large manifest deployed, and started nothing

**Found by** independent reviews of the stated limits and of the operator's tools.

**How it showed.** A manifest with 1,200 rules replaced a working deployment, and every `start` was then told that its environment was too large. An app with a prompt of 60 KB kept six revisions, not ten.

**Cause.** Only `start` measured a program's spec, in which a rule takes three times what it does in TOML. Revisions were dropped beyond 384 KiB of JSON.

**Fix.** `deploy` makes the spec of a program with the longest name, by the function that `start` uses, and the refusal names the rules. Revisions are stored compressed,
which 0.4.0 reads, and may take 704 KiB. Compression alone would have kept ten only of prompts that compress.

**Cost.** An app's record can be most of one commit. An app still cannot have much over 900 rules.

**Tests.** `a_manifest_that_could_start_no_program_replaces_no_deployment`, `ten_revisions_of_the_largest_manifest_are_kept`.
