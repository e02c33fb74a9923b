# A sleeper that had diverged got no verdict, or went on silently

**How it showed.** A sleeper whose journal had lost a word that its peer had seen failed over a thousand times in 30 s, and was never
`diverged`. One that had lost only an effect went on as if nothing had happened, where a program that was awake was `diverged`.

**Cause.** A wake that failed was given up, so that the next incarnation could try the fallback. But that one took the sleeper over without
loading it, woke it, and gave it up in turn.

In the second case the only evidence was a stream that the anchor held and the program did not. An attach releases such streams, and a
sleeper attaches once before it is woken and once after, so its worker saw nothing. The same hid a lost effect from a second attempt of a
program that was awake, and from any program if the effect was over by then.

**Fix.** A sleeper that has been taken over keeps its attempts, and a failed wake goes on with them: the fallback, and then the verdict.
One that has run on its executor is given up once, because its fallback leads through records that only a later incarnation can read.

An anchor's answer to an attach now has the highest egress serial that the program has ever opened there, which it never forgets. A
program that had not come so far when it attached has diverged. An anchor also drops a stream for which the program asks for input that it had
acknowledged. So an incarnation keeps each anchor's first answer until it is live, and checks every attempt against that too.

What still goes unnoticed, asleep or awake, is a journal that has lost synced entries of which no anchor has a trace: input that caused
no output. A user's whole connection [has one since](lost-request-gets-no-verdict.md).

**Tests.** `a_sleeper_that_has_lost_what_it_said_is_tried_from_its_fallback_and_is_then_diverged`,
`a_sleeper_that_has_lost_only_an_effect_is_diverged_too`, `a_sleeper_that_has_lost_input_which_it_had_acknowledged_is_diverged_too`,
`a_sleeper_whose_checkpoint_is_lost_wakes_from_its_fallback_with_its_clock`.
The back-off is [another bug's](growing-record-deposes-every-leader.md).

**Cost.** `Attached` has a new field, so the fixtures were made again. A sleeper that has been taken over keeps its two lineages in memory.
Speed was not measured.
