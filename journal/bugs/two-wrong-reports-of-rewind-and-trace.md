# `rewind` called a failing program running, and `trace` named the wrong revision

**Found by** [a newcomer's walk through the manual](../a-newcomer-follows-the-manual.md), and by reading.

**How it showed.** A plain `rewind` went back to a program that was already exiting, printed "running", and the program failed again at once. And after `upgrade` had changed only limits, `trace` listed the turns since the last checkpoint under the new revision.

**Cause.** The command returned as soon as the program was live. A point is labelled when it is kept, and a change of limits begins no new one.

**Fix.** A plain `rewind` watches its program for a second, and says if it has failed again and what to do then. A history notes the date of each change of limits, at which the program is not running, and the revision before it.

**Tests.** `a_rewind_says_so_if_its_program_fails_again_at_once` and `each_message_is_traced_under_its_own_revision_through_new_limits_and_new_code`.

**Cost.** A plain `rewind` takes a second longer. The API does not wait. The label goes by dates, so a turn that is closer to the change than the nodes' clocks are to each other may have the wrong one, and so may the last turns of a program without `[history]`.
