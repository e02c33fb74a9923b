# A removed child was said not to have been started

**Found by** a storm of mixed faults, with seed 1091016.

**How it showed.** A call to a child got a 424: it "may or may not have been carried out: `k91` has not been started". That child had answered nine other calls.

**Cause.** The call's anchor was killed a second into it. The child carried it out once, and kept the answer. The user, whose own connection had died with the anchor, went on, and six seconds
later had the parent remove the child. The call's second attempt came 0.8 s after that, when the anchor was declared dead. The answer had gone with the child, so the doubt was right, and only its reason was false.

**Fix.** The parent's record has the key of the removal, so such a call is told that the child was removed after it was made.

**What looked like bugs in the same run, and were not.** A `stop` found no controller listening for 3 s, and failed, as the reference says. The storm took the program for removed all the same,
so its `rm` was refused and its "stale" ticket was still good. The 105 failed starts were the three losers in each of 35 races of six for a quota of three.

**Cost.** None.

**Test.** `a_call_that_its_childs_removal_has_overtaken_is_told_so`.
