# One standby in another zone, and one at home

## The problem

What owners send to standbys is most of a cluster's traffic, and a cloud charges for what crosses its zones. [The first standby could be anywhere](two-standbys.md), and the second went to a third zone if it could. So with three zones, most drafts crossed twice. Nothing counted those bytes.

## What is counted

`executor_cross_zone_bytes_total` has the chains and the chunks that go to standbys in other zones. The leader tells an owner which those are. It leaves out messages' framing, pages that an heir borrows,
and all traffic to the journal, the store and the anchors. For an SDK agent's event, one copy of the journal has about 170 bytes, and one of the checkpoints about 760.

## Options

All three are in the commit "Build three places for a program's standbys among zones, to compare them", where `DRIFTWOOD_FIRST_STANDBY` chooses.

```sh
sudo DRIFTWOOD_FIRST_STANDBY=near benchmarks/stall.py . --cases zone --programs 72 --heap-mb 8 16
```

Nine executors stand in three zones, of which one is lost with the leader and a node of every other role. **The last row has two runs and the others one, on cores that other work was using.** Bytes were counted for 15 s.

| First; second | Bytes across zones, an event | Worst stall | Until each had two usable standbys; two ready ones |
|---|---|---|---|
| `near`: the owner's zone; another | 1,240 | 1.46 s | 4; 16 s |
| `far`: another; another | 2,493 | 1.86 s | 4; 16 s |
| **Another; the owner's** | 1,015 and 987 | 1.79 and 1.42 s | 4; 11 s, both times |

The first and the last row send the same drafts abroad once, so the difference between their bytes is chance. **These runs show no difference in the stall.** `near` seemed to lead at first, all of it in reading the journal: 0 to 80 ms for its slowest heirs, against 290 to 410.
But in the last row's second run that took 0 to 30 ms. We suspect the lost journal node, and did not trace it.

The last was chosen by reasoning. Since both standbys get the same drafts, being first only means being the heir. With `near`, a rack's programs go to the rest of its own zone: 80 of 300 executors, not 200. And when a zone is lost, every heir is a second standby, whose idle cores set no limit on how rare drafts may be.

## What it costs

- A program's holders are in two zones, not three. The loss of its owner's zone leaves it one whole copy beside the store, until the next standby has its base.
- A rack's first standbys are spread over the other zones only, so each of three zones' heirs gets 1.4 times as many programs.
- No standby is moved to save bytes. Two stay abroad after a move to a third zone, if the owner's zone has no other rack, or if its executors were swamped when the standby was chosen.
