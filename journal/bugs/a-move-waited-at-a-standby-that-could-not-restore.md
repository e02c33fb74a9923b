# A move waited for a minute at a standby that could not restore

**Found by** an independent review of the leaders.

**How it showed.** A program's first standby had lost the metadata nodes, and its executor got SIGTERM. After 60 s that exited with 1, with the program still on it, beside two sound executors.

**Cause.** The standby reported its stall after 8 s, but that counted only in a race. A move's round has 60 s, which is all of `--leave-within-s`.

**Fix.** A move that has stalled goes elsewhere, if there is a sound executor. The executor now leaves after 10 s.

**What was rejected.** Giving up every move that stalls. A step may only be long, and a large program would then never move. So a second try, and an operator's `migrate`, leave only an executor that is known to be unfit.

**Test.** `a_move_off_a_leaving_executor_goes_elsewhere_once_it_has_stalled`.
