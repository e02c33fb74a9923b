# Verdicts on disks, memory and overload

| The failure | Verdict | Why |
|---|---|---|
| Drafts fall behind on a starved core while the store is out, and a request stalls with no other fault | Open after a real attempt: cured at a fifth of a core, not at a tenth | [Its file](../bugs/guests-outran-their-drafts.md) |
| A broken link's chunks are outside the limit; an arriving base keeps drafts out; a third heap is in memory; a corrupt layer is read every second | Fixed | [Their file](../bugs/holders-kept-or-repeated-too-much.md) |
| A layer that fails slowly, or on S3, is not written again | Fixed | [Its file](../bugs/an-unreadable-object-passed-for-an-outage.md). These two cases are by reading. |
| A repair builds a whole base in memory | Not a bug any more | Large ones take turns, and one that would fill memory to 95% is left to another executor (`executor/src/repair.rs`). |
| Paged downloads take a file in memory for each restore | Not a bug any more | Four are fetched at a time. The others hold only what their guests have touched (`executor/src/paging/mod.rs`). This is by reading. |
| A second standby counts as ready with no draft | Not a bug | A checkpoint takes the place of all drafts before it, and a second standby gets the next within 4 s of the first. A program's first checkpoint comes after seconds, which is when the test killed it. The test now waits that out, and requires drafts at its first kill. |
| Lasting overload, at twice the capacity, stalls users for over 30 s | No fix is possible | Input that has been accepted may not be dropped, and it arrives faster than guests can take it. Starts are refused, and `status` asks for executors. The rise in memory was not measured again. |
| With no room anywhere, the largest programs wait, and one that grows too fast loses its worker | No fix is possible | The memory does not exist, and nothing confirmed is lost. Reserving each program's limit would refuse most programs that fit. |
| Executors that die faster than a failover takes, or faults in a row, stall a user for over 30 s | No fix is possible | A program cannot answer until some executor lives for as long as its restore. |
| Each incarnation that dies unborn leaves an empty span | No safe fix is known | [The leader cannot know that it is empty](../three-misses-of-failover.md), and dropping one that is not would begin a second history. The first heir to live drops them all with its checkpoint. They are read 32 at a time, and from 512 on new ones come ever more slowly. |
| A program that has lost its worker some 250 times waits over 30 s between tries, and is tried for ever | Not a bug | [The wait keeps its record small enough to commit](../bugs/growing-record-deposes-every-leader.md). A lost worker is no evidence against the program, so only an operator may end it, and `status` names it from the third loss. |
| A failover repeats a long computation in a module that 0.3.0 built | No fix is possible | Its code has no ticks, and its journal replays only on that code. An upgrade cures it. |
| A versioned bucket keeps what is deleted | Not a bug | That is what its owner has asked of it. The manual says to make the bucket without versioning, and its policy gives no right to delete versions. |
| A store node that returns keeps surplus copies | Not a bug | They go with their objects. [Deleting them sooner would race with a repair](../a-replicated-checkpoint-store.md). |
| A busy but sound cache disk is called hung | Fixed | [Its file](../bugs/a-busy-cache-disk-was-called-hung.md) |
| The store is blamed for objects that one executor cannot read | Fixed | [Its file](../bugs/one-executors-bad-mount-was-blamed-on-the-store.md) |
| A sleeper's deleted files stay in caches | Fixed | [Its file](../bugs/a-sleepers-deleted-files-stayed-in-caches.md) |
| On shared cores, workers starve behind the I/O thread, and a guest behind its capture | Fixed after a worker's first long wait. The lack of cores remains | [Its file](../bugs/workers-starved-behind-their-io-thread.md). The gain for users was not shown. |
| A large checkpoint is refused while droppable copies remain, and holds up others | Open after a real attempt, but it holds up no other | [Its file](../bugs/a-large-checkpoint-was-refused-beside-droppable-copies.md) |
| The store fills a disk that it shares with the journal, and users stall once the last 2 GiB have gone | No fix is possible | Starts have been refused and copies dropped by then. What is left is checkpoints that lineages name, and the journal since them, and none of it may be deleted. Lending the journal's room to the store would only move the end. |
| A guest that never blocks holds up a drain | Fixed at format level 3, unless the store is out | [Its file](../bugs/a-guest-that-never-blocks-held-up-a-drain.md) |
| A sleeper whose executor has no room waits for an outage of the store | Fixed if any standby has its checkpoint. Otherwise no fix is possible | [The store then has the only copy](../bugs/a-sleeper-waited-for-the-store-beside-its-standby.md). |
| A long sleeper's wake reserves no memory | Fixed | [Its file](../bugs/a-long-sleepers-wake-reserved-no-memory.md) |
| A full executor takes minutes to give new programs a second standby | Not a bug: the cores are lacking | Seeding takes them from guests, and [without pacing users stalled for 6.6 s](../losing-a-full-rack.md). First standbys are not paced, and one second standby is always being seeded. No other pace was tried. |
