# Dropped answers used up a JavaScript program's streams

2027-01-09. It was left over from [an earlier fix](dropped-answers-delay-the-collector.md).

**How it showed.** A program that dropped long answers unread reached 256 streams, and its requests got 503s until the collector happened to run.

**Cause.** Only a collection shows that an answer has been dropped, and the collector runs when the heap has grown, whatever the number of streams. The larger the heap, the longer that takes.

**Fix.** `fetch` has the collector run once unread answers fill a quarter of the streams that would be free without them, counting users' connections too.
Answers that outlive a collection do not count towards the next. The engine has no call for it, so `garbage.js` allocates buffers until a weak reference dies.
Cancelling the oldest answers would have been simpler, but would break one that is read late.

**Unhandled rejections** were listed as leaking 428 bytes each. The engine kept them in a set, which `report.js` has emptied ever since it began to report them. The entry was stale.

**Test.** `dropped_answers_and_unhandled_rejections_do_not_pile_up` drops 1,800 answers under one signal beside a large heap, reads one late, and leaves 54,000 rejections unhandled.

**Cost.** A full collection for every 64 dropped answers, and more often if few streams are free. A program needs a new build.

**A silent server.** An answer that is being read ahead is held by its own task, so no collection took it. Once only 16 streams are free, and 16 such answers have no reader, their tasks are cancelled for the length of one collection.
That is all in one task, so no read can begin meanwhile. Those that survive go on. Holding every answer weakly was not built, since it would put off the collector for all programs.
The test is `dropped_answers_of_a_silent_server_are_closed_and_kept_ones_are_not`. A program that keeps so many pays a collection for each request.

That missed a compressed answer, whose decoder counted as its reader, and one whose signal the program keeps, since the signal's listener held it. Now the stream that counts is the one that the program sees,
and the listener is taken off for that collection too (`dropped_silent_answers_are_closed_though_compressed_and_under_a_kept_signal`).

**Still open.** A silent answer that has a reader keeps its stream. Code that awaits a `read`, or the reader's `closed`, is held by nothing but the answer's task, so the same collection would take that code too, and it would never go on.
The test is `expected_failure_dropped_silent_answers_are_closed_though_they_have_readers`.
