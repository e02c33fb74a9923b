# A review of admission and quotas of turns

2027-01-10

This was an independent review, made by a model that had not written the code. It tested a build of commit fe7eaaf6 on local clusters, against [admitting turns](admitting-turns.md), [their quotas](quotas-of-turns.md) and [promise G](../docs/guarantees.md#g-overload-refuses-or-delays-new-turns-and-drops-nothing).
The guest was a small Go server that records every request and message. Most cases used `--turns 0`, 1 or 2 on a busy machine. Those that needed real overload had three idle cores and one executor.

## Bugs

Those of [speech](bugs/speech-stalled-after-one-gap.md), [the late 503](bugs/a-503-came-late-or-never.md) and [the cut request](bugs/a-cut-request-passed-its-quota.md) have since been fixed.

### A guest's ping timeout loses a message that waits

The guest pings its user, and closes the socket if no pong comes, as Python's `websockets` does by default. Set `--turns 0`, send a message, and lift the quota after the guest's timeout. The message is lost in these cases:

- The user closes the socket, or hangs up, after sending it.
- It is larger than the stream's window of 1 MiB, so that the pong stays at the anchor.
- The pong reaches the worker in one frame with another message.

All four were lost in one run with the Go guest, and none without the quota. With Python and the default timeouts, a wait of 60 s lost the message of a user who left, and one of 1.5 MB. The templates turn pings off, and so avoid this.
`early_pong`, in the runtime's `streams/turns.rs`, helps only if a pong arrives, and fills a frame by itself. The host could instead answer the guest's pings while the entrance holds the stream, as it does for an absent user.

### A resuming user who leaves loses a message that waits

Set `--turns 0`, send a message through `driftwood-client`, and end the client's process 2 s later, with or without `close()`. Lift the quota after the window for resuming has passed.
If the program was asleep, or has moved meanwhile, the message never arrives. That showed in all three runs. It does arrive for a plain user who hangs up, for a program that stays awake in one place, and without the quota.
The likely cause, from reading, is that the anchor's `after_change` gives a suspended stream up at once, while a sleeper or a move drops the frames and counts on the anchor to send them again.

### One dear turn makes an idle executor refuse cheap ones

No quota is needed. Send 150 programs a request whose turn waits 3 s for a model, and all are served. Let one program compute for 4 or 5 s in one turn, wait 5 s more, and send the 150 again.
In two runs 123 and 131 got a 503, and in the next wave 38 and 97. In the second the executor used 0.05 of its three cores meanwhile. With the requests spread at 20 a second, 59 were refused. Without the dear turn none was.

`Appetite::cores_per_turn` divides sums of CPU and of time, so one long turn outweighs many short ones. Each new turn is then charged most of a core for the second until it counts as quiet, and the estimate ages only as turns are admitted.
A mean of each turn's own ratio would bound what one turn can do, and the estimate could also fade with time. It is a regression, since no request was refused before there was admission.

### One gap in speech stalls it for a whole overload

Ten users send a piece every 20 ms, and eight of them pause once for 200 ms. Meanwhile 100 other programs of the app overload the executor for 25 s. In each of four runs a speaker waited for 13 to 25 s, and in three of those until the load ended. In two earlier runs with three speakers, of whom one paused, none waited for over 1.6 s.
In one run the two who never paused for over 28 ms waited for 12 and 16 s too. The gap is measured when the worker handles a frame, so a delay inside the cluster may be enough, but that was not traced.
After a gap of 150 ms the next piece is a new turn, all later ones wait behind it, and the line then serves its newest first. Pieces that pile up 20 ms apart behind a held one could let it in.

### The 4 s of a request begin again whenever its anchor loses the program

After a move, a failover, a pause of the executor for 0.6 s, or a replacement of the anchor, 503s took up to 8.4 s. `suspend_waits` does that on purpose, but promise G says 5 s.

A sleeper is also put away while requests wait for it, since `idle` in the executor's `long_sleep.rs` does not look at them. They fetch it back, and their time begins again.
With `--store-only-after-ms 2000` and `--turns 0`, none of 20 requests had an answer in 30 s, and the program went through 23 epochs in 49 s. With 10,000, the slowest 503 took 7.4 s. The default of an hour makes this rare, unless the executor is short of room.

### A resuming request that is cut while it waits passes the quota

Under `--turns 0`, a `fetch` of the resuming client was carried out as soon as its network came back, or its anchor was killed. The messages that waited for that program joined its turn. That showed in both runs.
The page on scaling says that a user who resumes never waits, but the page on quotas does not list that exception, and this request had never been let in.

## What held

- Of about 12,000 requests that raced a quota going between 0 and unlimited, through moves, kills, pauses and replaced anchors, none that got a 503 reached its program. Every other one reached it once. With no fault, every 503 came within 5 s, also for uploads of 20 MB and for a first request by name.
- Messages of up to 3 MB waited for over 30 s, and arrived once and in order, for awake programs and sleepers. The faults were a move, killed executors, an upgrade, a replaced anchor and a restarted controller. Users' own pings were answered throughout.
- Resuming users who came back lost nothing through a cut network, killed anchors, a drain and an upgrade.
- `--turns 2` was never exceeded in four runs of 70 s with random faults and 2,200 turns, one of them on the replicated stores with two controllers. Nothing stayed waiting.
- Parents, children and grandchildren went on under a quota of 1. Timers and parents' calls went on under 0, and alarms fired once it was raised, also for a long sleeper.
- A stop, a failure, an exit or a fork in the middle of a turn did not keep its place. `--turns` left the other quotas, and other apps, alone.

## What was not tried

The review did not try a slow journal, a shortage of memory, an overloaded anchor, network partitions, TypeScript, compressed sockets, or voice over a raw connection. It did not measure the tick or any tail.

## A fix that was taken back, and returned

The case of a resuming user who leaves [is mended](bugs/waiting-message-of-a-resuming-user-who-left-was-lost.md). The fix was first taken back, because seed 49 of `Resuming` stalled a user for 30 s with it: a call was reset seven times, its seventh attempt was repeated after a failover, and no eighth had come.

That stall has not been seen again. The tree that showed it was rebased away. The fix's own commit, 9af1a138, passes seeds 0 to 119, and seed 49 also without the commit before it that changed seeding. Later builds pass seeds 0 to 799. In those builds seed 49 has 25 faults in 32 s, and a call that uses up all its attempts. So the likely cause is back-off and failovers that add up to 30 s, which was not shown. The fix touches only users' streams, and the frame that it queues is neither stored nor sent by a replay.
