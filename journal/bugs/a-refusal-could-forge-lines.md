# A guest's refusal could forge lines in a terminal

**Found by** an independent review, by reading.

**How it showed.** New code that refuses a state says why, and `upgrade` prints that. With line breaks in it, a guest could add `upgraded b`, or a `help:` line with a command to run. A function's name in a backtrace could do the same.

**Cause.** Control characters were replaced, but line breaks were kept, since an SDK's refusal has a line for each variable.

**Fix.** Where a refusal is clipped, which every one passes, each line after its first gets `  | ` in front. Indenting would not do, as our own `help:` is indented. Names lose their line breaks.

**Test.** `a_guests_refusal_begins_no_line_of_its_own_however_often_it_is_clipped`.
