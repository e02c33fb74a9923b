# A review of when an answer is whole

An independent review tried [the rule](when-an-answer-is-whole.md) on real clusters, with a Go program and mocks of OpenAI, Gemini, MCP and plain events. No real provider was asked.

## What was tried

Each answer drew its framing (chunks, a length or a close), its compression (none, gzip or deflate), its line ends, its kind of ids, keepalives, comments and `[DONE]`. The program's events were compared with the mock's.

**Cuts.** 600 answers were cut up to three times, by a close or a reset, at any byte and most often near an event's end. About a third then met a 204, a redirect, a 401, 403, 404 or 500, a page, a hang-up, an empty body, a bare `[DONE]`
or a fresh answer. None of the 600 ended cleanly with an event missing or repeated, and no sound one broke. The same draws on b7b7bdf6 gave 7 wrong clean ends, and broke over 120 sound answers.

**Faults.** 900 answers ran, 60 at a time, while anchors were killed, paused, drained and replaced, and executors killed. 883 were whole. The other 17 were calls of MCP that were in doubt before their first event, as they should be.

**Cases from reading the code** found [four gaps](bugs/four-gaps-in-resumed-answers.md), of which two were new, and [one in the templates](bugs/whole-answers-failed-in-the-templates.md).

## The tests that the change altered

Most were of the guesses that it deleted. Three limits grew, each as its design did: a server that has nothing yet is polled 100 times and not 200 (it was 50 and not 70), one that names a time is given up by 230 polls (190),
and a silent model has half an hour (eight tries). One test had lost the second request for a call's rest, and has it again.

## What is left

- A call of MCP ends with the first response that comes, whatever its JSON-RPC id. A server that replays another call's events, which the protocol forbids, so ends it with the wrong one. A fix needs the request's id in the answer's label.
  `a_call_does_not_end_with_the_response_to_another` is expected to fail.
- A server of MCP that answers each request for the rest with an empty stream is polled for about four minutes before the error. If it opens a stream and says nothing, it looks like a slow tool, and only the program's own timeout ends that.
- From reading only: half an event rules out a later 204 only if its stream had brought a whole event too.
