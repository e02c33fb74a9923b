# A replacement could not be called off, and its command could hang or lose the anchor

**How it showed.** An independent review found three faults.

- A successor that got SIGTERM while it waited took over all the same, then closed every connection and ended. The command said "has been replaced".
- If `up --replace` was killed, `cluster.json` kept the old pid. `down` then missed the anchor, and the next `up` could not bind its ports.
- A paused successor hung the command, which ignored Ctrl-C and held the lock that `down` and `up --only` need. For the same reason, a successor that
  waited for a controller kept anybody from starting one, and gave up.

**The cause.** Nothing listened for a signal until the handover was over, and the command alone knew the new pid.

**The fix.** SIGTERM, or the end of the command, calls a successor off at any step. After `Loaded` it shuts its socket for reading, so the old process's `Go` has either arrived or fails, and
exactly one of them serves. The command waits without the lock, for 65 s at most. `up` and `down` find an anchor's processes by their command line.

**Tests.** `a_replacement_that_waits_holds_up_no_command_and_can_be_called_off` and `commands_find_an_anchor_that_was_replaced_without_them`.

**The cost.** After a replacement by hand, `cluster.json` has the old pid until the next `up`.
