# A restored backup gave new effects old keys

2027-01-08

**How it showed.** An independent review copied a stopped cluster, paid Alice, put the copy back and paid Bob. The bank honoured keys, and answered "paid Alice". A key was the program's uid and a counter,
and the backup had both.

**The fix.** A key is `UID-TAG-N`. Each incarnation draws 64 bits for the tag and journals them before it runs. A restore, a wake, a fork and new code all begin an incarnation, so none has to be recognised. An effect
that is under way has its key in its own state, and replay gives the effects in the journal their old tag. `N` counts on, since the controller orders a parent's requests by it.

| Option | Why not |
|---|---|
| The epoch | It is in the backup too. |
| A new uid when a restore is noticed | Nothing can notice a cold copy that is put back. |
| Draw from the guest's stream of entropy | It would shift what the guest draws, so old journals would not replay. |
| Bytes of the incarnation's seed | Servers would learn part of the key of the guest's random numbers. |
| A hash of the seed, for modules of level 2 | It needs no record, but programs that 0.3.0 started would keep the bug. |
| **A record of its own** | Ten bytes for each incarnation. Journals without it give keys without a tag. |

**Test.** `a_program_that_is_set_back_gives_new_effects_new_keys_and_keeps_those_under_way`, for modules of both levels. The runtime's rig also checks, in every test, that no effect changes its tag.

**What is left.** A call that the program makes again, because the backup is older than it, is a new effect with a new key. Before, it could get its old key by luck.
