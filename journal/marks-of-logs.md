# Marks of logs

**The problem.** If every journal disk that has an entry goes back, the journal looks as after an earlier power cut, and [programs stepped back in silence](bugs/a-seal-ignored-what-the-leader-knew.md).
The entries cannot be brought back. But others knew that they had been confirmed, so the loss can be loud.

## Who knows

| Source | How old | Outlives |
|---|---|---|
| The leader's last heartbeat, the watermarks, and where open spans begin | 25 ms | The executor |
| A follower's last heartbeat | 25 ms | The executor and the leader |
| The boot's record, saved in the round of the watermarks and after an eviction | 5 to 10 s | Every process, and the executor's disk |
| The executor's file `marks` | One wake of a thread, or 1 s after a power cut | Every process |

All raise one number in the boot's record, and one comparison decides (`controller/src/cluster/short_logs.rs`).

## Can a healthy log end below a mark?

A false alarm would stop a whole executor's programs, so each way was gone through.

- **Any fault within the promises.** A seal includes all that its writer was or will be told is durable, and every source is such a position. A span begins at one, and a watermark is no higher.
- **A trimmed log** keeps its end. **A deleted one** may be sealed carelessly, but no program is on it, and only a seal that ends incarnations is noted.
- **A restored backup** has logs with the original's names, and shorter ones. Its spans are closed, so none is sealed for a program, and boots' records are not in a backup. A mark of a log with no noted seal does nothing.
- **An executor's disk that is old, empty or damaged** only proves less. Each mark has its own checksum. **One that is cloned** has true marks.
- **A copy of a cluster whose disks were taken at different moments** may have a journal that is older than its metadata. That alarm is right.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| When the executor writes | A thread is woken after the gate has opened, and a second one syncs each second. | A mapped file, written before the gate. It closes a window of microseconds. But a store to a page can wait for the file system, and raises SIGBUS on a full or broken disk, and an executor must outlive both. |
| What it marks | Only entries with records, so an idle executor writes nothing. | Every entry. |
| A mark that comes after the seal | The failover has gone ahead. Its programs are released wherever they are, and stop. | Waiting for the dead executor, which would end failovers. |
| How those programs are found | The boot's record has the name and the dates that their pasts have. Stopping rewrites that ending, so a loss stops a program once, under any leader. | The log's name in each past incarnation: 27 bytes more in every record of a rack's failover. Their spans: two checkpoints erase those. |
| Which programs | All that the executor owned. A sleeper may have woken since its last report. | Those that had been moved away. Their new owners had replayed the lost entries, and a later replay that needs them fails aloud already. |
| Accepting the loss | `retry NAME`. A `retry` of many refuses these, since it is also the cure for passing faults. | A new flag. |

A retry goes on from the checkpoint and what is left of the log. Drafts from beyond the end are not used, though they know more: an executor that lacks them would rebuild another program.

## What it costs

Nothing was measured. A failover's commit has one more small record, and a pass over the victims' spans. Each executor that has programs gets its record saved every 5 s, as most did already for their watermarks.
At first that was a routine change, which used up the turn that the next checkpoint's record then waited for. It now rides on commits that are made anyway.
An executor wakes a thread for each commit with records, which opens and writes a file of at most 168 bytes, and syncs it once a second. Its vitals name up to eight earlier logs.

## What is left

- Entries that are newer than every surviving mark. If all disks go back together, nothing can know.
- A program runs between its failover and a late mark. It is missed if it has had eight more incarnations by then, or if an operator has had the executor forgotten and its boot's record has gone.
- **Metadata that goes back** has no mark. Custody notices that the store is ahead, but [only after up to 3 s with store nodes](bugs/old-metadata-had-newer-data-deleted.md), and programs run from their older records.
  Marks help only where old metadata leaves a ledger out of a log that it still has programs on. The plan was for executors to note the lease's term and serial too. But a later leader raises the term at once, so the two numbers
  cannot be compared: the metadata would have to keep where each term ended. That was not built.
- A metadata node's virtual machine that is restored with its memory has still not been tried.
