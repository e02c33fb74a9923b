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
