# A checkpoint store that was not mounted made sleepers `diverged`

**How it showed.** A cluster was started with an empty directory in its store's place. Sleepers of which no executor had a copy were
declared `diverged`, and stayed so when the real store was back.

**The cause.** "Not found" was believed of any store at the usual URL. Refusing an empty one is no answer, since one that has really been emptied must be refilled.

**The fix.** An empty store is still refilled, but no program is given up on its word. When a listing finds the store whole, the leader leaves an
empty object in it, `cluster/witness-N`, and N in the metadata. A program is given up only if the store shows that object after every executor has
looked in vain. Whenever it is missing N is raised, so the real store is doubted too when it returns, as it lacks what was written meanwhile.
The program waits as it does for an executor's disk, `status` says why, and it goes on by itself once its objects are there. `driftwood stop` ends the wait.

**Tests.** `a_program_waits_for_a_store_that_is_not_mounted_and_goes_on_once_it_is`, `no_program_is_given_up_on_the_word_of_a_store_that_was_swapped`
and `a_store_that_has_been_swapped_or_swapped_back_is_doubted_until_it_is_whole`.

**Cost.** If a store is really emptied, programs that have no other copy wait for an operator, and so do their users, where they used to get an error. Each listing of the
whole store, every five minutes, takes one more request of it and of the metadata.

**What it does not cover.** Store nodes have no witness. If both that hold an object come up without their disks, and no executor has it, the program is `diverged` until it is retried.
