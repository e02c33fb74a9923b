# After a burst of starts, some programs had two standbys while others had none

**Found by** [the loss of a full rack](../losing-a-full-rack-again.md), and named again by an independent review.

**Cause.** Heaps that were not stored yet went to standbys in the order of asking. Commit 45342c3d had mended that, and 5257246f took it back before 0.5.0, only because the simulation had not run with it.

**Fix.** That commit is applied again: a program's first heap goes to one standby before any program's second.

**Test.** The one that it brings, in `executor/src/holder/tests/seeding.rs`.

**Cost.** A program's second standby may be ready later.
