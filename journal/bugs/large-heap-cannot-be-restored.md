# A program that rewrote a large heap could be saved, but not restored

**How it showed.** A guest of 530 MiB rewrote its heap four times and lost its worker. Each new worker died for want of memory.

**Cause.** A chain of up to five layers was never merged, however large, and layers from the store were copied into the worker, which may
have three times `memory` plus 2 GiB.

Since then, layers have come to travel as files, so that case already passed. These were left, and were found by reading:

- The executor held all five layers, each twice while it was downloaded. That is ten times the guest's memory, on a machine that
  need have only four.
- A whole stretch of the tail went to the worker as one command. It can be gigabytes, of which the worker held several copies.
- A message to a worker could not be over 4 GiB, and a longer one was framed wrongly. A layer is one if no file can be had for it.
- A merge keeps blocks of which a quarter is dead, so a memory of 4 GiB could make a layer of 5.3 GiB. No store takes that.

**Fix.** A short chain is merged too once it is over twice the memory, and layers of over 64 MiB are downloaded one at a time, so a restore
holds about three times the memory. The tail goes in batches of 4 MiB. A message's length has eight bytes. A memory of over 3 GiB is merged without dead slots.

**Tests.** `a_heap_that_is_rewritten_for_each_checkpoint_is_never_there_more_than_twice`,
`a_long_tail_reaches_a_worker_in_order_and_a_little_at_a_time`, `the_largest_memory_is_merged_without_dead_slots`. The message of over
4 GiB has no test, as that would need more memory than a test may have.

**Cost.** A program that rewrites all of an incompressible heap between checkpoints is merged at every second one, and not every fifth. The
merged layer takes the place of the new one, so no more is written, but more is read. No stored format changed. Speed was not measured.
