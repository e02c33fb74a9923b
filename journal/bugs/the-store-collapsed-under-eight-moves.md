# The store collapsed under eight moves

2027-01-08.

## What happened

An independent review saw executors call the store down for minutes while it was only busy. To repeat it: three store nodes and eight executors in network namespaces,
16 harnesses with checkpoints of 26 MB, the store nodes' links then cut to 30 Mbit/s, and eight programs moved at once to executors that have nothing of
them. The moves need 208 MB, or 19 s of the three links. New standbys download over the same links meanwhile. One run each:

| | Moves done within their 60 s | Executors that called the store down | The store sent |
|---|---|---|---|
| 67907d9 | 1, in 51 s | 5 | 1,173 MB in 124 s, and standbys were still not ready |
| With the changes below, and nothing else | 7, in 12 to 50 s | 0 | 795 MB in 89 s, when all were ready |

Both runs were made before owners seeded their standbys, which takes most of this traffic off the store. The second had a build with `opt-level = 1`.

## Why

The links were full all the time, mostly with bytes that were then thrown away.

- A read of a 2 MB entry was hedged to the other copy after 500 ms at most. On a full link every read takes longer, so all were sent twice.
- A request had 4 s in all, however well it was going. Seven entries at once on one link take that long.
- A download that failed began again at its first byte.

## The changes

- A request to a bookie fails only when no byte has moved for 4 s. An upload to S3 fails after 15 s without progress; it used to get a second for each MB.
- The copies of an entry are asked in turn, and never together. The first is left after 1 s of *silence*. So a paused store node now costs a reader 1 s every ten seconds, where it cost 80 to 500 ms.
- A response that breaks off is asked for from where it broke. A [paged download](../paging-in.md) keeps its units through any outage.
- A node has at most 6 bulk reads under way, and begins only 2 while a user waits for one of its reads. Users' reads also go to the bookies' other queue.

They were not measured one by one. Priority is each reader's own: one executor's bulk reads still share a store node's link with another's urgent ones. Changing that
would take code in the store nodes.

## Large objects

An object of over 128 MiB goes to S3 in parts of that size, each encrypted just before it is sent. Smaller parts would resume sooner, but most heaps would then cost several
requests. A part whose connection breaks is sent again, twice at most; an upload that stalls begins again. Store nodes get an entry at a time, and a new object
is read back 8 MB at a time. The merged layer itself is still in memory, once.
