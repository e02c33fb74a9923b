# A restore read from its lender one small unit at a time

## The problem

Seed 10 of `Sustained(Partition)` left a user waiting for over 30 s, in 4 of 23 runs at 817c9e49, where seeds did not repeat themselves.
In those runs the leader was cut off, evicted two executors, and resigned.

I suspected attaching, and then the new leader's take-over. Both guesses were wrong. Breakpoints showed that the log was sealed and the program
assigned, and that its restore then asked a lender about 105 questions a second until the run ended. It made progress, so nobody raced it.

A borrower takes the store's unit if that is below 256 KiB, and asked for one unit in each round trip. The simulation has units of 256 and 1,024 bytes,
so that tiny layers are paged in too. This program's layers had 1.2 MB each.

## The fix

A question takes as many wanted units in a row as fit in an answer of 256 KiB. On the same commit, 12 of 32 runs cut off the leader, and none failed.
In the one that I read, the program was live 0.64 s after the election.

Every real store has a unit of at least 256 KiB, so nothing changes outside the simulation. There, a lent layer is now complete sooner,
which leaves faults less time to strike while it is paged in.

| Not chosen | Why |
|---|---|
| Larger units in the simulation | Small layers would not be paged in. |
| Several questions under way at once | A larger change. Without it, a lender gives 256 KiB in a round trip: 260 MB/s at 1 ms, and 26 MB/s at 10 ms. |

## A second scenario

Seed 14 of `RandomDuringSustained(CutFromMetadata)` stalled in 2 of 32 runs at the same commit. The metadata store and resuming users were wrong guesses.
Both programs had lost their owner, had a layer of 771 or 939 kB, and never went live or reported a stall. A neighbour's fetch took 16.8 s.
`a_draft_is_borrowed_in_few_round_trips_however_small_the_stores_units_are` borrows 1 MiB at a millisecond a request: 4.1 s without the fix, and under 0.1 s with it.
