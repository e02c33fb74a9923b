# One piece of a base waited for minutes

**Found by** the simulation: seed 35 of `RandomDuringSustained(CutFromControllers)`, and seed 8 of `programs_go_on_while_their_holders_have_full_disks_or_cannot_reach_each_other`.

**How it showed.** A minute after the last fault, a program's standbys still had [only the newest parts](../newest-parts-first.md), and `status` was not green.

**Cause.** A piece's wait is fixed when it is sent, at the pace of that moment. Pieces had up to a megabyte, on the assumption that a core takes 10 ms over that. These runs have a thousand times slower hardware while their faults last, so by calculation a piece that met the floor reserved four minutes, and all later ones queued behind it.

**Fix.** A piece is as large as a core gets through in 10 ms. On real hardware that is what it was. Both tests pass with their seeds unchanged.
