# The dashboard showed one program's connections as another's

**How it showed.** An independent review viewed a program in mid-answer, and then one that was recovering. The second's page had the first's connections and effect key.

**Cause.** A recovering program has no executor to ask, so the refresh returned early, and the table kept its rows. A late answer for the first program's output could reach the second's page too.

**Fix.** [Answers are kept by path](../what-a-page-knows.md), which has the program's name and id, and the table is drawn from that or says "unknown". The route `streams` now honours its `id`.

**Test.** `the_dashboard_shows_and_acts_on_only_the_program_that_it_names`. It holds the page at a `recovering` answer, since a real one lasts only a moment.
