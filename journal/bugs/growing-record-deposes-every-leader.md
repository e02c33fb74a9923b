# One program's record grew until no controller could lead

**How it showed.** A sleeper for which no executor could start a worker was given up 60 times a second. After some ten minutes its
record was over the 960,000 bytes of a commit. Each leader stepped down as soon as it tried to save it, and went on doing so once the fault was over.

**Cause.** Each incarnation added a span to both lineages, and only a checkpoint dropped any. A sleeper had no back-off, because being
taken over counted as having slept. And a commit took whatever record came next, whatever its size.

**Fix.** There are four parts, of which the last would keep the cluster alive by itself.

- An incarnation that ends without having written a record says so, and its span is dropped from both lineages. Its owner knows that
  without reading the log. The span stays if it tells for how long the program slept there. When a sleeper is taken over, the empty
  spans that were read for that are dropped from the fallback too, which gets the same shift of the clock.
- Give-ups are forgotten only after a checkpoint or 10 s of sleep. After 32, having run for a moment no longer ends the back-off.
  A restore that fails though the audit finds nothing wrong backs off in the same way.
- A span with records cannot be dropped. So from 512 spans on, the next incarnation waits, for 8 s and then twice as long with each
  32 more. That follows from the record alone, so it holds for every leader, and for moves and failovers too. A hard limit would have
  had to end a program for its executors' faults. Long computations stop splitting spans at 128.
- A record that does not fit a commit waits for the next. One that fits none is left as it was last saved, and `status` names it.

**Tests.** Those in `controller/src/cluster/tests/give_ups.rs`, `only_an_incarnation_that_has_written_nothing_leaves_no_span`,
`a_sleeper_that_goes_from_owner_to_owner_keeps_only_the_spans_with_records_or_its_clock`.

**Cost.** A new report, `WroteNothing`, so the fixtures were made again. A sleeper that could not be woken waits up to 8 s once the fault is
over, and `status` goes on naming it for 10 s if it only sleeps. A program that has run and lost its worker some 250 times, with no checkpoint
in between, may wait for over 30 s: up to about a twentieth of the time that this has gone on. That takes over half an hour. Speed was not measured.
