# Resumed answers were spliced, cut or reset

**Found by** an independent review of [the fix for answers that ended cleanly](cut-answer-ended-cleanly.md). All but the third were regressions of that fix.

| How it showed | Cause |
|---|---|
| 180 events in place of 6. The server gave each `GET` a new answer. | Any unseen id counted as the next. |
| A whole answer ended in a reset, if that `GET` got a 500, a 409 or a hang-up. | Those were retried, and the last try was an error. |
| Half an answer ended cleanly, if its rest took over 5 s. | A timeout counted as proof. |
| A last `[DONE]` with no newline ended in a reset. | It counted as half an event. |
| A model that thought for four minutes after a cut was given up. | Nothing told that from a stream that is stuck. |

**Cause.** Five places each decided what a fruitless request meant, and only some knew that the answer might be whole already.

**Fix.** `Evidence::judge`, in `anchor/src/egress/resuming/verdict.rs`, decides for all. An answer is whole only on its server's word: an event that says so, the end of a framed body,
or a close that the server stands by, in that it has been up ever since and does not go on when asked. Where one reply can mean two things, the anchor asks instead of guessing.

- A continuation, or a new answer? It asks twice. A server that knows the answer goes on with the same event both times. This also ends a splice after a true cut, which 0.4.0 had.
- A passing 500, or this server's way? It asks eight times in 6 s. If the server then goes on, so does the answer. If it then refuses, it may have restarted, which is an error.
- Thinking, or stuck? Every 30 s it asks OpenAI or Gemini for the stored answer's `status`. Where that says nothing, signs of life double a try's time.
- Half an event, or no empty line? An event is whole if its last line has ended, or its data is `[DONE]` or closed JSON.

**What would not do.** These were reasoned through, not built.

- To believe ids that count up. A server may count through all its answers. After a true cut they are still believed, which saves the usual case a request.
- To ask from the answer's first event, and look for the cursor. That is quadratic for a server that closes often, and fails with one that keeps a window.
- To let keepalives extend the wait. OpenAI has been seen to send only those for a finished response.

**Tests.** `an_answer_is_whole_only_on_its_servers_word_however_it_ends_and_whatever_follows` has 10 ends, 43 reactions and two kinds of id.
Also `after_a_close_neither_silence_nor_the_next_number_proves_anything`, `nothing_breaks_an_answer_whose_last_event_has_come` and `a_model_may_think_for_as_long_as_its_provider_says_that_it_does`.

**Cost, and what is left.** One more `GET` where it asks twice, which a server that begins anew may bill. A server that hands each event out only once, under ids that do not count up, is no longer resumed.
A server whose bodies end with their connection, and which holds the `GET` for a whole answer open, makes that end in an error after all its events.
There `resume` is worse than none. But it sends the same bytes as one whose rest is slow, so either that is so or half an answer ends cleanly, and guarantee B decides.

**Two mistakes in this fix,** which the next review found.

- The official MCP server begins each `GET` that has nothing to replay with a new id and no data, so the two requests never agreed, and a tool's result was lost. Taking such an event as proof was wrong too, as the review after that showed: a server that had forgotten the answer was spliced on. It is now left out, and the next event must agree. So eight streams in a row with nothing else end in an error.
  The test is `a_server_that_begins_each_stream_with_a_fresh_empty_event_is_resumed`.
- Eight hang-ups counted as the server's word, but that is how a dead server looks behind a TCP proxy, and half an answer ended cleanly. A hang-up now proves nothing.
  So with a server that ends bodies only by closing, and hangs up on every such `GET`, a whole answer ends in an error.

Both cures broke whole answers, which [a later fix](whole-answers-ended-in-an-error.md) has mended.
