# `--dir` lost to a variable, and `rm` hit another cluster

**Found by** an independent review of teams and commands. With `DRIFTWOOD_API` and `DRIFTWOOD_DIR` both set, `driftwood --dir "$DRIFTWOOD_DIR" rm` deleted the programs of the cluster in `DRIFTWOOD_API`.

**The cause.** The code told a flag from a variable by comparing their values.

**The fix.** It asks clap where each value came from. That also mends the mirror case, in which `--api "$DRIFTWOOD_API" --dir X` went to `X`.

**Test.** `the_dir_flag_wins_over_the_api_variable_even_if_a_variable_names_the_same_dir`.
