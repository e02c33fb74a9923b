# Saving a heap took more memory than a guest's room allows for

**How it showed.** Saving a heap of 4 GiB took an executor 16 GB beside the guest's own memory. A guest may have a quarter of its executor, so one within
its limits could have had one executor after another killed.

**Cause.** Nothing was freed before the next step had been done.

- A heap that was rewritten during its capture was in the draft twice.
- A merge held the draft, every layer below it, and its result. The upload then added the ciphertext.
- The next capture ran beside all that, and so did the audit of the last checkpoint, with two copies of its own.

**Fix.** Each step holds only what it reads and what it writes. A capture drops what has been superseded. A chain is merged from the top down, one large
layer at a time. Unless the executor has memory to spare, a large upload is the only holder of its drafts, and the next capture waits for it. An audit holds one copy at a time.
Layers of over a sixteenth of the memory take turns to be uploaded, merged, audited and cached. So a heap is there twice beside its guest, or three times if an audit meets
a capture of a heap that is being rewritten.

**Tests.** `saving_a_guest_that_fills_its_room_takes_the_executor_under_three_times_as_much`, `a_heap_that_is_rewritten_during_its_capture_is_in_the_layer_once`,
`a_heap_that_fills_its_room_is_neither_captured_again_nor_kept_while_it_is_stored`.

**Cost.** Huge layers are no longer uploaded two at a time. On an executor with no memory to spare, a program whose upload is over a thirty-second of that memory sends no drafts until it is stored. No format changed.
The bound is for one program: several that each fill their room can [still outgrow a machine together](../counting-memory.md).
