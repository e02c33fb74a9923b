# A few stuck restores stopped the scrub

**Found by** an independent review of copies, as a lead from reading.

**How it showed.** In the leader's rig, with five programs that stayed in `recovering`, a corrupt layer of a sixth was never found. Layers under an old key are found the same way, so no key could be retired either.

**The cause.** The scrub reads as many programs at once as there are executors, and four at least. A check gives way to its program's restore, but kept its place meanwhile. A program with no good copy is restored for ever.

**The fix.** A program that is being restored takes no place. It is still read afterwards.

**Not chosen.** Passing over every check that rests. They also rest while the store is down, and the scrub would then queue the whole cluster.

**Test.** `the_scrub_goes_on_past_programs_whose_restores_never_end`.
