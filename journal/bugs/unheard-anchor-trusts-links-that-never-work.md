# An anchor that the leader did not hear told nobody else, because its bad links looked open

**How it showed.** An independent review aimed a scenario at it. An anchor heard a leader that did not hear it, and its large packets reached only one executor. In 16 seeds of 24, a user waited for over 30 s.

**Cause.** Such an anchor [asks through the executors](unheard-anchor-draws-every-program.md) only while one of them has no link. These kept dialling, and so nearly always had one open.
The leader moves a program only once it has been asked for it without a gap.

**Fix.** A link that [follows one which broke early](program-moves-out-of-its-anchors-reach.md) counts as none here too, until it has lasted. Nor is the question sent on it. Otherwise, after two brief outages,
every executor would name every program that has peers to the leader for ten seconds.

**Tests.** `an_unheard_anchor_asks_through_its_good_link_though_its_bad_ones_look_open` and `a_question_is_relayed_on_the_links_that_work_while_another_does_not`.

**Cost.** If an unheard anchor's only good link has itself just followed a short one, its programs move up to 10 s later. If that link never lasts 10 s, they do not move. No format changes.
[Attaching on demand](../attach-on-demand.md) has since replaced this rule, and its cost.
