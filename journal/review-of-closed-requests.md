# A review of closed requests

This tried to break [closed requests](closed-requests.md) on real processes, at `56fc9d32`, with the embedded stores and a Go guest. The reviewer, a model, had written none of the mechanism, but had resolved its merge with turns. Each case ran once, on a busy machine.

**It found no loss, repeat or hang.**

| Tried | Result |
|---|---|
| 40 closed calls to a child, followed at once by an exit with 3, a panic, a `stop`, or the death of either side's executor | The child had all 40, once and in order. |
| The same with the child's executor frozen, so that they were still waiting, during an upgrade and a released fork, and during a `stop` or an exit whose executor was then killed | The same. The fork sent none. |
| A stream of closed calls to a child, through 60 faults: anchors killed, frozen and killed, drained and replaced, executors killed, and moves | 1,500 of 1,500, once and in order. |
| The same under `retry = "never"`, through 59 faults | 1,547 of 1,547, once and in order. |
| Requests of 300 KB to a server that answers after up to 3 s, through 41 faults | 410 of 410, in order. Four came twice, each under its one key. |
| The same under `retry = "never"`, through 37 faults | 395 of 395, and none twice. A few were logged as in doubt, and had in fact arrived. |
| 20 requests to that server, followed at once by an exit with 0 or 3, or a panic | All 20, in order. |
| Ten requests to a dead server, and then a `stop` or an exit | The program ended after 13 s, and its log said that they were not sent. None arrived when the server came up. |
| Calls to a child that has not been started, has been removed, or has been stopped | The parent went on at once, and logged the failures. A later child of that name got only the call that was made after its start. |

**Not tried:** a child that stays full, the replicated stores, cut networks, Python and TypeScript, and calls that were waiting in a cluster of level 3 when it was upgraded.

**The tests.** By their names, the tests of the anchors' queues that were deleted have successors in `runtime/tests/runtime/closed_requests.rs`, where the queue now is. The older tests of holds and repeats now tell a timeout from a plain close, and give receipts, and their assertions did not change.
