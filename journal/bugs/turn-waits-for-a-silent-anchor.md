# A turn that was tied to a silent anchor waited about 35 s

**Who found it.** A check of the promises. An independent review showed that it could be fixed.

**How it showed.** A program's answer had begun to stream through an anchor, which then went silent. A user at another anchor waited 34 s for the turn's error. If the anchor still reached the controller, it was never declared dead, and that user waited for ever.

**Cause.** Two decisions shared one timeout. An anchor is [declared dead](living-anchors-declared-dead.md) only after more than 30 s of silence, since that resets its own users. Until then all its streams waited, also those that only another anchor's user needed.

**What we had argued.** A dead anchor and one that is paused for 29 s look alike, and the second must lose no connection. So nothing could be broken before 30 s, and guarantee 8 got an exception. That is true of the anchor's own users. For a call it weighs one answer in a pause of 27 to 30 s against every user's wait in every death.

**Fix.** Once an executor has had no link for 24 s, which is 27 s of silence, it breaks the streams that a program has opened there, as the anchor's death would. It does so only for a program with a user or a parent at an anchor that it does reach. Anybody else loses nothing by waiting, so a program whose users are all at the silent anchor still outlasts any pause of 30 s.
The call is in doubt, and keeps its key. The anchor is told to drop it when it is back. With 25 s, the user of the original script waited 29 s on a busy machine, which left too little.

| Not built | Why not |
|---|---|
| Sending each turn's calls through its own user's anchor | The host cannot tell which user a call is for, once two share a turn. The timeout would be needed all the same. |
| An error for the anchor's own users after 30 s | It would reset a living anchor's connections, which the brief forbids. They wait for the network, and `status` says so. |

**Tests.** `what_a_program_has_opened_at_an_overdue_anchor_breaks_and_its_users_there_stay`. The simulation no longer excuses the wait of a turn that is tied to such an anchor, so `effects_leave_an_anchor_that_only_the_controller_reaches` guards the whole.

**Cost.** A pause of 27 to 30 s, or a refused link of over 24 s, breaks such a program's calls and raw connections there. The simulation excuses that for an anchor that an injected fault has kept from an executor for 23 s, where it used to ask for 30 s from everybody.

## Idle connections

The first fix broke every raw connection there, and an independent review showed a database's idle one being reset by a pause of 28.5 s, with nobody waiting. A raw connection now breaks only while the guest is blocked on it. "While a turn is under way" would not do, since a query for a WebSocket's message is no part of a turn.

## What is left

A client that always reads its connection looks like one that awaits an answer. A guest that never blocks keeps its raw connections until the verdict.

A guest that blocks in a write to a user at the silent anchor keeps its other users waiting, as it would natively.
