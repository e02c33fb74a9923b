# Compiling used up a deploy's patience

**Found by** reading the client, after a test's deploy had taken over 300 s on starved cores. The limit that ended that test was the lab's own.

**How it showed.** If compiling took 300 s, the first `pending` after it ended the command, though executors were only loading the module.

**Cause.** The 300 s for which a command may be pending ran from its start. One try has no limit, and includes the upload, the wait for a compiler and the compilation.

**Fix.** A try counts for no more than a leader can keep it waiting, which is 40 s (`api/patience.rs`). The rest was work. That holds for every command, and for a second compilation after a change of leader.

**Rejected on paper.** A higher limit or an option fails on a yet slower machine. Starting the clock at the first `pending` misses a deploy whose leader changes after that.

**Tests.** `a_long_compilation_leaves_executors_time_to_load_the_module`, `a_command_that_stays_pending_is_given_up_however_long_its_tries_take`.

**Cost.** A deploy that no executor can load is reported that much later.
