# Users could take the descriptors that their program's effects needed

**How it showed.** In an independent review of [the shares of descriptors](one-app-uses-up-an-anchors-descriptors.md), a switchboard with a limit of 4,096 admitted 1,248 users of one program, and then refused its every dial.
Under a limit of 20,000, the users of two programs are enough. So whoever had the URLs could fail all calls to the model, with most descriptors free.

**Cause.** Users and dials had limits of their own, and were then given one share together.

**Fix.** A dial is also allowed while its program has room in a second, small budget that counts only dials.

**Test.** `users_who_take_all_of_a_programs_descriptors_leave_it_some_to_dial_with`.

**Cost.** The shares can be exceeded by a sixteenth of the limit, and 8,192 at most. That comes out of the quarter that each app leaves.
