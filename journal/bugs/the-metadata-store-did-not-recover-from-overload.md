# The metadata store did not recover from overload

**Found by** the first try of [the full load with histories](../the-full-load-with-histories.md), on 256 machines.

**The load.** 40,000 programs with `[history]` streamed at half their pace. 5,400 had heaps of 50 to 100 MB and were being moved, and 2,960 of those were to store a checkpoint every 2 s, which is far from the defaults. The store was on store nodes, so each object is a ledger with two znodes.

**How it showed.** Moves and points came at a sixth and a twentieth of the planned rates from the start. From the sixth minute the leader's jobs and commits failed, since the metadata store was unavailable, and `status` said that no controller led. We stopped it about two minutes later.
The leader's log shows no end of its term, and it still moved a program now and then. No lab had finished, so promises were not checked.

| | The first try | The second, with default settings and small heaps |
|---|---|---|
| Transactions a second | 2,400, and 3,100 at most | 650, and 1,900 while checkpoints and moves met |
| The snapshot | 391 MB after eight minutes, written again every 25 to 35 s | 118 MB after five |
| New sessions in 10 s | Under 10 at first, then bursts of 300 to 400, then of 1,200 to 1,800 | Not counted |
| Two of the three nodes | About three cores each, with failed TLS handshakes, and hosts that took 11 and 31% | |

## On one machine

[`benchmarks/crowd.py`](../../benchmarks/crowd.py) runs the real index and its clients for 150 executors, 40 store nodes and a leader, against three metadata nodes that share one core, under TLS. Executors offer 100 objects a second, then 3,000 for 40 s, and then 100 again.
With the old code it stored 222 a second in the surge's first 10 s, then 16, 8 and 4. **It stored none in the 70 s after the surge,** while it made up to 2,100 sessions in 10 s, and a commit took 1 to 7 s.

## The causes

They were found by reading, and were not each shown alone. [The decision](../an-overloaded-metadata-store.md) has the runs.

| Cause | Fix |
|---|---|
| Nothing bounded a node's requests. Each was given up after 5 s and sent again, while the servers still had it. | Requests that can wait take turns in a window, which halves when answers are late. A write that waits there is not given up. |
| A dial belonged to its caller. Callers queued with deadlines a moment apart, so once a dial took 5 s, each later one was dropped in the middle of its handshake. | A dial is a task of the session, and outlasts its callers. |
| A second of silence made a client dial all three servers, however slow they had just been. A new session voids every upload under way. | The head start follows the recent silences, and each try doubles it, up to four times the usual. |
| Each client dialled ZooKeeper's leader, which takes none, every 30 ms, with a handshake. | Bulk sessions back off, and any waits longer for a server that was slow to refuse. |
| A failed write cost five transactions or more, and each write asked for the list of store nodes again. | Unused ids need no tombstone, and a node's writes share one request for the list. |
| A repairer that had not read that list for 8 s read every object's metadata again. So slowness had 76 nodes each read the whole index. | It does so only if a node is away, and in turn. |
| Each store node listed every id every 20 s. | It lists only the tombstones, and looks up a share of its own files. |
| ZooKeeper has one queue, and applies one commit between two reads. | A follower works on 48 requests of bulk sessions at a time, and others pass the rest. It applies up to 256 commits in a row. |

## The snapshot's growth

An object took about 500 bytes of a snapshot, so 50 MB a minute are 1,700 objects a second. The 2,960 programs that stored a checkpoint every 2 s offered 1,480 layers a second, and their segments besides. That also fits the 2,400 transactions.
Points were few because each needed a new revision, and not for want of checkpoints. A large heap keeps up to 48 layers in its chain, so hardly any could be deleted in those minutes. This is arithmetic: the run's tree was not kept.

**The disks would have filled.** Old snapshots and logs went once an hour, and 391 MB every 30 s are 47 GB. A node now keeps three snapshots, and purges after each that it takes while it serves. It first syncs the oldest that it keeps, since ZooKeeper does not.
With the tuning for large trees, a snapshot follows 200,000 to 400,000 writes, for 50,000 to 100,000, or up to 768 MB of log. So a start replays four times as much.

## Tests

- `callers_who_each_give_up_before_a_session_is_granted_share_one_dial`
- `a_commit_passes_the_requests_that_bulk_sessions_have_queued`
- `a_node_that_writes_many_snapshots_keeps_only_the_last_few_and_starts_from_them`
- Those of `window.rs`, `patience.rs` and `garbage.rs`, which are of new code, and so could not be seen to fail without it. The shared list, the unused ids and the repairer's rule have no test but the benchmark.
