# After two replacements at once, `cluster.json` named a process that had ended

**How it showed.** An independent review ran `up --replace` twice, and had the first command's process take over last. Both succeeded, and `cluster.json` had the pid of the one that was replaced.

**Cause.** A command took the process that had started later for the one that had taken over later.

**Fix.** If it finds another's successor recorded, it waits until one of the two has ended, and records the other.

**Test.** `cluster_json_names_the_last_to_take_over_even_if_it_was_the_first_to_start`.

**Cost.** Such a command may wait for as long as a replaced process finishes its handshakes.
