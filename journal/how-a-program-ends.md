# How a program ends

## The problem

Only a live worker has the output that anchors lack. A stop or a trap [gave that up by the clock](bugs/stop-gave-up-its-output-in-an-outage.md), and an exit did not.
They had two mechanisms. An exit lingered in the executor, which counted rounds of a second, each with a journal entry so that an outage would not count. A stop or a trap parted in the worker, under three deadlines.

## The rule

A program ends when every living anchor has what it wrote. No clock ends that wait: an operator does, with `stop --force`.

All three endings go through `worker/src/runner/parting.rs`. The worker says at once how the program has ended, sends all that it owes, and attaches once more behind that. The answer proves delivery
to the anchor, and needs nothing of the user, so one who does not read holds nothing up. The executor only remembers the outcome. It needs no notion of an outage, since frames wait at the gate and the answer cannot come before they have left.

Before that, the host of a guest that has exited goes on serving (`grace.rs`), because only a host can take a resuming user back. That wait has limits, as it had. What it leaves is now delivered, where it used to be dropped.

The leader gives a stopping program an owner by the ordinary way, with its back-off and its wait for repairs, for as long as a living anchor has dealt with it.

## What had stood in the way

| Objection | Now |
|---|---|
| `stop` is how an operator gives up on a program that cannot be rebuilt. | That is `stop --force`. |
| An earlier try waited 36 s for a link, and users at other anchors stalled for over 30 s. | After 5 s the worker names the anchors that it still waits for, and the others are told that the program has ended. |
| A guest that cannot be interrupted never answers, so its worker had 500 ms. A busy one lost its output to that too. | It has 2 s. Then the program is rebuilt, which ends before the computation that it is stuck in. |

## What was rejected

These were reasoned through, not built.

- **To stop the clock while the journal or the metadata is out.** Each cause of delay would need its own exception, and a slow rebuild has none.
- **A new value of `state`.** Released clients parse that as a closed list. `stopping` is a field beside it.
- **To save that a stop is forced.** The command succeeds only once the program has ended, and its caller asks a new leader again. A stored field would only serve a caller who has gone.
- **To tell each anchor as soon as it has everything.** In the usual case that costs a journal entry for each, and users would see the end before the console is saved.
- **To end an exit as a stop ends.** A resuming user who is away for a moment would lose the result.

## What is left

- `--force` waits for no anchor and no rebuild. It still needs the metadata, and the journal if the program has an owner, since its end must be recorded.
- A program that has trapped or exited shows as `ending` in `ps` and the API once its output has been held up for a moment. The dashboard still shows it as `running`.
- An anchor does not say whether it lacks anything, so a stop of a program with no executor waits whenever a living anchor has dealt with it.
- The time for which the journal is down counted against an exit's wait for resuming users, [until that was fixed](bugs/an-outage-used-up-an-exits-wait.md).
