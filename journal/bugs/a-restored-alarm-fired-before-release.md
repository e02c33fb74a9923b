# A restored program's alarm fired before `release`

**Found by** an independent review.

**How it showed.** A program from a backup was rewound with `--paused` and then upgraded. Its alarm fired, though its effects stayed held.

**Cause.** "Restored" was one value of the program's hold. The rewind overwrote it with "paused", and the upgrade turned that into "held", which does not hold alarms.

**Fix.** Having come from a backup is a flag of its own, which only `release` clears, and a pause that ends gives such a program its hold back (`records/hold.rs`). It came with [the fix for rollouts](a-restored-backup-went-on-with-its-rollout.md).

**Test.** `a_restored_program_that_is_paused_and_then_upgraded_still_has_its_alarms_held`.
