# A head of over 32 KiB let half a document through

**Found by** an independent review of the core. 0.4.0 has it too.

**How it showed.** An answer with 40 KB of headers broke off in its body. The guest got a 200 and half of the document, where guarantee 7 gives it all or a 424. A model's SDK would then call again.

**The cause.** Whether to hold an answer back was decided at its first frame, and a head that could not be parsed yet counted as a stream's.

**The fix.** An answer waits while it has a full frame and no whole head. That is replayed, so it begins at the record `OutgoingApart`, which every program gets at format level 3.

**A wrong turn.** At first the waiting frame was gathered, and what has been gathered is held to its end. That would have held up a stream of events with a long head.

**Tests.** `a_document_whose_head_takes_two_frames_is_held_back_from_level_3_on`, `a_stream_whose_head_takes_two_frames_is_not_held_back`.
