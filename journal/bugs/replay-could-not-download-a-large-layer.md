# `replay` could not download a layer of over 1 GiB

**Found by** an independent review of the stated limits.

**How it showed.** With 1,100 MiB of files in one layer, `replay` fetched the first GiB again and again, and the controller read the whole layer into memory each time.

**Cause.** It asked for each layer in one answer. The client reads at most 1 GiB of one, and took the cut for a lost leader.

**Fix.** `replay` and `backup` share the function that reads a large object in pieces of 4 MiB. Raising the limit would have left the controller holding whole layers.

**Cost.** More calls for a large layer.

**Test.** `no_answer_holds_the_whole_of_a_large_object` holds the shared function. The case itself takes too much memory for the suite.
