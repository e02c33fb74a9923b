# A diverged program could not be rewound

**How it showed.** `rewind` and `fork --before` refused it, though all its turns before the divergence could be replayed.

**Cause.** A rewind takes what the program's peers remember from the end of its past, and that end cannot be replayed.

**Fix.** The review loads the last checkpoint, and reads the records after it without running the guest (`runtime/src/recorder/skimming.rs`). They have each user's serial, each parent's key, each turn's number and each firing.
They do not say how many streams the guest opened, so it skips 2³² serials at each anchor. The index says where the chosen turn began, and a replay proves that it can be reached. No turn is chosen by default.

**Test.** `a_diverged_program_is_rewound_to_a_chosen_turn_if_its_journal_can_be_read`. In the runtime's tests, a reading from every chunk on is compared with a replay.

## What is left

If the journal has lost records, nothing says which requests the program has carried out, so `rewind` refuses. With `[history]` or a fallback, `fork --before` still reaches the turns before its last checkpoint.
