# A zombie whose clock stood still could outlast its fence

**Found by** reasoning, in [the design](../no-verdict-by-the-clock.md#the-one-that-remains).

**How it showed.** It was never seen, since it takes a week. A bookie forgets a deleted ledger's fence after seven days, and would confirm a sealed writer's entries again.

**The cause.** Only the writer's clock kept it from writing that late.

**The fix.** A writer connects before its ledger exists, and never again. So a bookie now hangs up on whatever comes over a connection that is six days old, by the clock that also forgets the fence. Readers connect again unnoticed, and a sound writer leaves its ledger after a day.

**Not chosen.** The design lists four ways, which all tried to keep the fence. A timer that closes the connection could lose the race with a read after a pause.

**Tests.** `bookies_stop_confirming_an_old_writers_entries_by_their_own_clocks`, with a lifetime of 3 s.

**Cost.** One reading of the clock for each read from a socket.

**What is left.** Most of a ledger's bookies could each be paused for a day between reading an entry and adding it, while the writer's clock stands still too.
