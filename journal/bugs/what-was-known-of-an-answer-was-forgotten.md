# What was known of an answer did not outlive its stream or its anchor

**Found by** an independent review of [the last fix](whole-answers-ended-in-an-error.md). The second and fifth rows were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A last event with no data was dropped, with a clean end. | It came between two `GET`s and passed for priming, and the close after it for a refusal. | One more `GET` must bring another id. The same id is a real event, and a plain refusal is an error. |
| The same if an event without an id followed it. | No other `GET` is made then, since it might not bring that event again. | The blank event is passed on, except in a call of MCP. |
| A call of MCP ended cleanly with no response, if its last event had no id. | Where it could not ask again, the anchor believed the end. | A close, or the end of a resumed stream, needs the response. |
| A cut call ended cleanly after a handover, on a 404. | The successor did not know that it was a call. | `Known` is handed over. A request for the rest of a call never confirms a close, which covers a handover from 0.4.0. |
| Events that a server replayed during a handover came twice. | The seam was not handed over. | It is part of `Known`. |
| A call that was cut after its response ended in an error. | Only that stream knew of the response. | The cursor, which the program keeps, says `Done` from the response on. 0.4.0's anchors read that too. |
| A resumed call to the Python server never ended if its response had over 4 MiB. | An event in parts was not recognised. | Its first keys tell, and it counts once its last part has passed. A first part has at least 4 KiB. |
| A silent call to that server broke if it was moved off a paused anchor. | The server sends empty streams while it has the first, and eight took 6 s. | Each attempt polls for 30 s. The second lets go of the first stream. |
| A 409 or a 503 made a moved answer let go of its first stream. | The host does that at every new attempt. | None: [it was undone](#an-attempt-that-was-undone). |

**What would not do.** These were reasoned through, not built.

- To have the host keep its fallback over several attempts. That is replayed, and it cannot know whether the server accepted an earlier one.
- To go back after a 500, a 502 or a 504. The server may have moved the answer before it or its proxy failed.
- To go back after empty streams. A server that does move the answer sends the same.
- To want the response at the framed end of a call's first stream. A server ends a cancelled call so, or has the client's SDK poll.
- A new kind of cursor. 0.4.0's anchors could not read it.

**Tests.** All in `anchor/tests/anchor/resumed_calls.rs`, and in `resumed_answers.rs` the four from `a_last_event_with_no_data_is_not_taken_for_priming` on. Each failed before the fix.

It was also run once on a cluster, against the official servers: `mcp` 2.4.1 of PyPI, and `@modelcontextprotocol/sdk` 1.32.3 of npm.

| Fault | Python, before | npm, before | Both, with the attempt below |
|---|---|---|---|
| A cut, a handover, or both in either order | whole | whole | whole |
| A cut before a response of 6 MiB | never ended | whole | whole |
| The anchor is paused for 16 s, and the tool is silent | error | error | whole |
| The same, and the tool reports progress | whole | error | whole |

**Cost.** A handover at level 3 has one more list. One to or from 0.4.0 carries no more than it did, so a call that was taken up before it ends only when its server ends it, as in 0.4.0. A whole call that spans one, and whose body ends only with its connection, now ends in an error after its response,
where a 404 used to confirm it. A server that primes and closes is asked once more. A server of MCP that has forgotten a call, and sends empty streams, gives its error after four minutes instead of 6 s.
Log messages that follow a response are not fetched after a cut. An answer that has gone back cannot be taken up again before its next event.

## An attempt that was undone

After a 409, a 429, a 503 or a failed dial, the anchor made all eight requests on one stream and ended that as `Unreachable`, so that the answer went back to its first stream.
An independent review of that found three regressions, each with a paused anchor.

| How it showed | Cause |
|---|---|
| Three of six events ended cleanly, after a restart behind a proxy: a close, 503s, then a 404. | Only the second stream saw the outage. The woken anchor read the close, and a third stream took the 404 for confirmation. |
| A call of MCP ended cleanly with no response. | The `GET` made the server end the first stream, though its proxy said 503. |
| A silent call that had gone back after 409s did not outlive its anchor. | An answer that has gone back has no attempts until its next event. |

A clean end of a cut answer is worse than the error that this cured. So npm's server again breaks a call whose anchor is paused, and `a_moved_answer_can_go_back_if_its_server_has_declined_every_request` is expected to fail.
`a_declined_answer_is_asked_for_again_and_does_not_go_back` guards the undoing. That a 500, a 502 or a 504 never sends an answer back was kept.

The first row has an older form, which is open. If the server is back at once, no stream sees an outage, and the 404 confirms a close that is as old as the pause.
`a_cut_answer_breaks_if_its_server_restarts_while_its_anchor_is_paused` is expected to fail, as are the two tests of a handover at level 2.
