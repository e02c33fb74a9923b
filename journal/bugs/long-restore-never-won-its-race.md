# A restore of over a minute could never win its race

**How it showed.** By an independent review, and then in the controller's tests. An owner's restore hung, and any other executor needed 200 s for it. After
1,000 s and 16 rivals, the program was still waiting on its owner.

**Cause.** A [rival](stalled-restore-is-never-taken-back.md) was held to the 60 s of a planned move's round, however well it got on. And one that had once taken 8 s
for a step, such as a large download, was replaced after 64 s at most.

**Fix.** A race has no time limit. The time that a rival gets before a stall counts against it goes on doubling.

**Test.** `a_rival_comes_to_get_as_long_as_its_restore_takes_even_if_one_step_looks_like_a_stall`.

**Cost.** If the owner and its rival both hang late in a long stall, the next rival may begin only after as long again.
