# A few users could prevent an anchor's replacement

**How it showed.** In an independent review, nine users each sent 70 MB to programs that did not read it. On a busy machine, every `up --replace` then stalled all users for 2 s, and failed.

**Cause.** An anchor now [reads 64 MiB ahead](ping-behind-a-large-message.md), and all of that is handed over. The successor had 2 s whatever the amount, including the time that the old process took to copy it.

**Fix.** Its time begins once the copy is made, and grows by 15 ms for each MiB, up to 16 s.

**Test.** `a_successor_gets_more_time_for_more_state_but_never_a_whole_stall` holds the rule. A test with real processes would assert a speed, so that case was run by hand.

**Cost.** With that much state, a successor that hangs stalls users for longer before the old process goes on.
