# Verdicts on rescues, forks and upgrades

| The failure | Verdict | Why |
|---|---|---|
| A rescue's trial misses a failure that takes over a second of waiting | Fixed | [A rehearsal](../rescuing-by-turns.md) skips waits, and lasts until after the moment of the failure. `a_rescue_begins_before_the_fatal_turn_however_long_that_computes_or_sleeps` has a turn that spoils the state and fails 2 s later. If harmless turns were answered after that one, the rescue keeps them, and serves until the timer is due. |
| A rescue is refused after a long answer | Fixed | [Its file](../bugs/rescue-was-refused-after-a-long-answer.md) |
| A rescue is refused if failing new code has answered a user, or the fatal input lies beside harmless ones | Fixed, but for two corners | [A paused rescue](../bugs/state-that-no-fork-can-have.md) |
| `stop` drops output in a failover, a move or a long cut | Fixed | [Its file](../bugs/stop-did-not-follow-its-program.md) |
| A roll does not stop for code whose first call comes after 15 s, or whose programs are all held | Not a bug | The promise is to stop after three failures in a row, and here none has happened while the roll runs. [Any wait can be outwaited](../bugs/roll-trusted-programs-that-had-shown-nothing.md). The loss was that such code had answered users and could not be rescued, and now it can. |
| `stop` of a long sleeper with a large layer of 0.3.0 loses its output, and `logs` gets no answer | Fixed | [The history stays until the output is stored](../bugs/an-end-lost-the-programs-output.md), and a repeated order joins the reading that is under way (`executor/src/consoles.rs`). This is by reading: no such layer was tried. |
| New code that needs over 15 s to start cannot replace code that keeps writing files | Fixed | The second start also gets twice what the first took (`executor/src/incarnation/machine/upgrading.rs`). This is by reading. |
| A Python program that has imported `main` cannot be upgraded if its state is in `main.py` | No fix is possible | The import has run the file a second time, so there are two copies of each variable, and either may hold the state. A wrong guess would hand over an empty one. The refusal loses nothing. |
| A plain `upgrade` to the same Wasm is refused for a program of 0.3.0 | No fix is possible, short of keeping 0.3.0's whole preparation of modules | Only the prepared module is stored, with no hash of its source, and the same Wasm is prepared otherwise now. To assume that it is the same would report new code that is not running. Comparing the sections that preparation leaves alone would miss a change to code only. Even with proof, the new module has another interface to the host, so it is new code. The promise that limits and rules need no handler is kept by `--keep-code`, as the manual says. With 0.3.0's own binary, a program with a handler took a plain `upgrade`, and `--keep-code` worked too. |
| `--keep-code` never meets a fault in the simulation | Fixed | `upgrades_that_keep_the_code_break_no_promise_beside_others_and_amid_faults` |
| A new fork stalls in a store outage after its owner has been killed again and again | Not a bug, as far as it could be shown | It answered within 0.2 s after each of 26 kills, up to 3 s apart. It stalled once, when six of seven executors were killed within a second, and the last had been its standby for a fraction of that. Its parent stalled too, and the fork went on when a holder was back. |
