# A link that kept breaking stalled users under a green status

**How it showed.** A link was cut for 3 s in every 3.7 s. Its users waited nearly all the time, no program moved, and `status` was green. It is [the bug of a wrong MTU](lost-large-packets-stall-users.md), by another cause. A firewall or a proxy may pass the start of each connection, and nothing more.

**Cause.** Every new link counted as a recovery, however soon it broke.

**Fix.** An executor reports that its links to an anchor flap, once three in a row have broken within 5 s (`executor/src/flapping.rs`). If another executor's link has lasted for 10 s, it
counts as lacking that anchor: its programs move, and `status` names it. Replacements of an anchor break every link at once, and so move nothing. If all links flap for 15 s, `status` names the anchor.
That is no evidence of its death, since such links may still carry everything. Effects [leave it for a better one](effects-stay-on-an-anchor-whose-links-keep-breaking.md).

**Tests.** `links_flap_from_the_third_that_breaks_early_until_one_lasts` and `links_that_keep_breaking_are_reported_and_worked_around_but_kill_no_anchor`.

**Cost.** Two fields in an executor's vitals. `status` is not green while an anchor is replaced every few seconds for longer than 15 s, nor for 5 s afterwards.
