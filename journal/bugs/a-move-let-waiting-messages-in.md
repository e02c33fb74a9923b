# A move let every waiting message in

**Found** by hand, with real processes: under a quota of no turns, a message that had waited for 4 s was answered as soon as its program was migrated.

**Cause.** A worker was told to keep new turns back just before it went live. But anchors send their frames as soon as they have answered its attach, which is earlier. So after a move, a failover or a wake, all that had waited was delivered.
After the loss of an overloaded executor, its whole line would have begun at once on the heirs.

**Why the simulation missed it.** It checks that a message arrives once and in order, and not that it has waited.

**Fix.** The worker is told together with its anchors. That would have made a voice call wait on a busy heir, so the first message after a very short turn of a message goes on at once.
