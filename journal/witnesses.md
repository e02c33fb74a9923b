# A successor finds every anchor that has had its output

## The problem

In 0.3.0 a successor attached to every anchor, and served only once all had answered or 250 ms had passed. With [attach on demand](attach-on-demand.md) it waited only for those that held
its streams. [A review](review-of-attaching-and-resuming.md) saw what that lost. If the journal has lost a whole stream, the replay does not name its anchor. That anchor was heard in time only if its
question had reached the leader just before the `Assign`. And one that was cut off until the program was in the store forgot its evidence.

A **witness** is an anchor that has had any of the program's output since it was last a long sleeper. To wait for exactly those, a successor needs a list that is kept outside the journal.

## Where the list can be

These were compared by reasoning. Only the last two were built.

| Option | Verdict |
|---|---|
| No list: ask every anchor, in one message for each executor | A dead anchor that no victim ever used costs them all 250 ms again. |
| The same, without waiting | A race between the answer and the restore, as before. |
| In the program's record | Complete. But a first connection would wait for a commit, or else for a controller, and programs must serve without one. |
| On the standbys | An heir need not be a standby. |
| **In the leader's memory, told by the anchors** | One id for each incarnation at each anchor that it uses. A new leader must be told again. |
| **The anchors that the replay names** | Free, and needs no leader. It misses an anchor all of whose streams were lost. |

Each covers the other's gap. An anchor tells the leader at an incarnation's first frame, so its word is on the way before that executor can die. The list is part of the `Assign`: sent behind it, it
would race a quick restore. A new leader gets 256 ids a round from each anchor, because [whole lists once held up its first verdict](bugs/new-leader-reads-every-anchors-list.md). An anchor without a leader has executors relay its word.

Two smaller holes went with it. A sleeper that was taken over attached to its witnesses, but a wake did not wait for those that had yet to answer. Now it does, and until then the sleeper is not put in the store.

My first plan reported only a record's first frame. But the leader forgets a long sleeper's witnesses before they forget it, so a quick wake would have had none.

## What it costs

A witness that dies with the program's executor costs 250 ms, as every anchor did in 0.3.0. One that the program never used costs nothing, and a wake from the store or from disk waits for none that has answered before.
The replay also names anchors that served the program before a long sleep, so a failover asks those needlessly.

## What is left

A witness is late if the journal has lost every stream there, and the leader has changed, and the anchor has not yet repeated that program. That takes 2 s for 1,000 programs at an anchor. Its own question still finds the divergence, but perhaps
after the program has served. 0.3.0 would have heard it first, so in this one case the check is still weaker. It was [closed later](bugs/successor-served-before-a-witness-was-heard.md), with the first option for just that time.

## The model

It has a new property, "such a replay is found out before it goes live", which at first excused that case. Leaders now change, and a journal can lose just its last user. Without the leader's list, or without the replay's, the checker finds a run that breaks it.
The model's executors and leader are its own, so tests of the real ones go with it: `a_successor_finds_an_anchor_that_has_had_output_though_that_never_asks_for_it` and
`a_successor_is_told_of_each_anchor_that_has_had_output_however_long_ago_and_of_no_other`. The run with any three events was not repeated.
