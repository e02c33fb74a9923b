# A fallback that was needed was dropped before every disk had been searched

**How it showed.** In an independent review, a program's latest lineage could not be replayed, and the store lacked a layer of its fallback. The last copy of that was on an executor that was down.
The fallback was dropped, and with it the only way to restore the program.

**Cause.** A damaged fallback was dropped once the owner and the standby had looked for it, as if the latest lineage were sure to do.

**Fix.** Unless the program is live, dropping it takes what giving a program up does: every executor has looked, and the store is the right one.

**Test.** `a_program_that_may_need_its_fallback_keeps_it_until_every_disk_has_been_searched`.

**Cost.** Such a program is tried again every 8 s until that executor is back or forgotten. A failed program keeps a lost fallback for as long.
