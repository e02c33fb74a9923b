# A program's exit cut its resuming user's output

**Found by** an independent review of the clients.

**How it showed.** A user who read 40 KB/s got 2.26 of 3.07 MB from a program that had exited with 0. A user who was silent for 50 s of a 120 s window lost the result.

**Cause.** An anchor holds 1 MiB of the 3 MiB that the host takes, and the executor gave any user who was not absent 30 s. Once the program had closed, the anchor no longer looked for silence, so nobody became absent. Absences also added up.

**Fix.** The executor counts from the last progress: a change in what is unconfirmed, or in whether a user is absent. It waits for the window, or ten minutes for a connected reader whose anchor lacks some output, as an anchor does for any peer. The anchor looks for silence for as long as the program has the stream.

**What was rejected or failed.** Waiting after an exit with an error too: nobody would hear of the failure meanwhile.

**Tests.** `a_user_who_keeps_reading_is_waited_for_and_then_has_its_window`, `each_absence_has_the_whole_window`, `a_user_is_found_silent_after_the_program_has_closed_too`.

**Cost.** A program that has exited shows as running for as long as a user reads. `stop` ends that.
