# Users were closed for a divergence that was never saved

**How it showed.** In a simulation seed with a faulty processor. A replay diverged, and its executor closed the program's users. The executor
and the leader then lost power, and the next executor restored the program without trouble. It lived on, and its users had been reset for nothing.

**Cause.** An executor had the anchors close a program's connections for any ending. An exit or a trap follows from the journal, and a stop is saved first,
so each of those happens again on the next executor. A divergence may not.

**Fix.** For a divergence, only the leader has the connections closed, as it always did too, once the outcome is saved.

**Test.** `an_ending_closes_no_connection_until_a_new_entry_is_durable_and_a_divergence_never_does`.

**Cost.** The users of a diverged program are closed one commit later, and wait while no controller leads. Not measured. No format changes.
