# Taking a model's answer up again

2027-01-08.

## The problem

An answer that was streaming through an anchor ended with that anchor, in 6 tries of 6 in an independent review. So did one that its provider cut. The
program got an error, and its user a broken turn, although OpenAI's Responses API, Gemini's Interactions API and any server that honours `Last-Event-ID` can go on.
They go on at an *event*, and not at a byte, so the streams' offsets do not help.

## Where the providers' formats are read

| | In the program's host | In the anchor |
|---|---|---|
| Journal and link | nothing added | 6 bytes and a cursor for each read |
| A provider renames an event | old journals replay differently, so every version of the parser stays for ever | replace the anchors |
| Replay | parses every event's JSON again | parses nothing |
| Who builds the `GET` | the worker, which is not trusted | the anchor |

Only the second was built. What decided it: Gemini's SDK has already renamed `interaction.start` to `interaction.created`, and
`interaction.complete` to `interaction.completed`. All that the host does is fixed by old journals, so it must not know such names.

So the anchor cuts the answer into **pieces** (`protocol/src/answer_pieces.rs`): bytes for the guest, and a label that says where the answer would go on. The host shows
only whole pieces, keeps the last label, and gives it back on a new stream. That stream carries the head of the original request. The anchor checks *that* against
`allow`, and derives the `GET` or the cancellation from it. A guest cannot name another response, since it never writes an id.

The cursor cannot be a frame of its own. Frames are sent again by offset after a crash, and a cursor must be journaled with exactly the bytes that it follows.
Inside the bytes, it gets that for nothing.

## The cases that shaped it

- **The break comes after the last event, and before the end.** Asked to go on, the provider sends nothing and ends cleanly. That looks just like a provider that
  has cut the answer with a clean end, which a proxy does. So the cursor also says whether the model has finished. Plain `Last-Event-ID` has no last event, so there an
  empty rest could also mean a forgotten answer, and it is an error. The first version took it for the end, which could have cut an answer short without a word.
- **An event without an id** may or may not be sent again. Holding it back until the next id could hold it for ever. So it is shown, and the answer has no cursor until the
  next event that has an id. Two events with one id, and an event of over 4 MiB, are treated alike. No answer fails that would have worked without `resume`.
- **A server that ignores the cursor.** OpenAI's numbers show repeats and gaps. Gemini's first event names its interaction. A plain stream is known by its first event's id, so one
  that begins again is refused. A gap in the last two cannot be seen.
- **A fork** has its parent's half-read answer. Its streams are broken, but closing the socket would still have cancelled the *parent's* response.
- **A guest that does not read.** Taking all of a broken stream's bytes at once, so as to go on sooner, would let a provider that cuts often fill the host without bound. The
  answer goes on only once the guest has caught up.

## The pause

One run each, in `an_answer_leaves_an_anchor_that_is_silent_or_drained_or_killed`, on a busy machine with a debug build. Each figure includes about 0.13 s of reading
on past the fault.

| | With only "no link for 2 s" | Now |
|---|---|---|
| The provider cuts it | 0.14 s | not timed again |
| Its anchor is drained | 0.14 s | 0.14 s |
| Its anchor is killed | 2 s | 0.29 s |
| Its anchor goes silent | 6 s | 4.9 s |

I had expected the leader's verdict on a killed anchor to come at once. It takes 5 s, since it resets users for good, and a handover must not pass for a death. Moving an answer
needs no such proof. So an executor now moves it as soon as its lifeline has closed and the port has refused the next. For silence, the wait after the link's own 3 s
went from 2 s to 1.5 s.

## Two choices that were undone

**Asking for `identity`.** SDKs accept gzip unasked, and a compressed answer cannot be cut into events, so anchors overwrote `Accept-Encoding`. That changed the program's request. Inflating had been rejected because an anchor that is replaced in place
must hand its decoder on. But `miniz_oxide` has a decoder that is plain data, with `serde`. It costs a window of 32 KiB and its tables for each compressed answer. A read that inflates to over 4 MiB counts as a cut, and the rest is asked for
uncompressed, in a request that is the anchor's own.

**Leaving a draining anchor at once.** The table above is from then. If the provider refused to go on, as it does once an answer has expired, the drain broke an answer that would have finished. Now the answer stays until it ends or the deadline
passes. So a drain takes as long as it did in 0.3.0, and users still move at once.

## What is left

- None of this has met a real provider. The formats are from the SDKs (openai 3.80, google-genai 3.12) and the providers' documents, and the fake model follows the same.
  If OpenAI's numbers have gaps of their own, a break at one ends the answer with an error.
- An answer that is compressed with brotli or zstd is passed on as it is, and cannot be taken up.
- A move from a slow anchor can meet a provider that refuses to go on. From format level 3 on, [the old stream is kept](bugs/moved-answer-meets-a-refusal.md) for that.
- The cancellation is sent once. One that is lost costs tokens, and no right answer.
