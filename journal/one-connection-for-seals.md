# One connection to each bookie for seals and heirs

2027-01-10

## The problem

At [the full load](the-full-load-with-default-settings.md), twenty seals took a quarter of a second at best, and one took a tenth. [An earlier try](losing-a-full-rack-again.md) cut their requests to the metadata store, and gained nothing.
An independent review then counted the leader's dials to bookies: **6 for one seal, and 570 for twenty.** Heirs dialled about 760 times more.

Each request had a connection to itself, and was cancelled by closing that. A seal asks three bookies and takes the first two answers, and a read takes the first, so a third of all requests ended their connections.
Twenty seals also make about 200 requests at once, and at most eight connections to each bookie were kept. A dial is three more round trips and a TLS handshake, on the bookie's two threads that carry every append too.

## Options

| | Dials for twenty seals | |
|---|---|---|
| Let losers finish, and keep more connections | One for each request that is under way at once, or about 70 to each of three bookies | Not built. It only moves the limit: a zone's loss has a hundred seals. |
| **Many requests on one connection** | One to each bookie, and none if it is kept open | Chosen. |
| The same for every request | The same | Not built. A batch of 2 MB for a move would hold up a fence, and store nodes take one request at a time from each connection. |

Fences, write-backs and urgent reads share the connection (`bookkeeper/src/express/`). Bulk reads, repair and store nodes' objects are as before.
Controllers, followers too, and executors dial each registered bookie ahead, and look again every 5 s. That is one idle connection for each pair.

## What had to hold

- **An answer must reach its own request.** "No such entry" from before a fence says nothing of the time after it, and a bookie answers out of order. A read carries a tag that the answer repeats, also when it is an error.
  Fences and added entries have no tag. But two fences of one ledger on one connection, or two copies of one entry, ask the same of the same process, so either answer is true of both.
- **No call waits for ever.** The limit was 4 s without a byte moving, which lets thin links work. On a shared connection, later requests' bytes would keep alive one whose disk hangs.
  So a connection takes no new requests once one has waited 0.5 s. It then drains or falls silent, and the next request dials another. The limit is now 4.5 s at worst.
- **Nothing piles up for a stopped bookie.** The same rule bounds that to half a second of requests. It also keeps new requests off a connection whose retransmissions have backed off during a partition.
- **Recovery never relied on connections.** The write that closes a ledger checks the boot count of each bookie that was believed. Only writers rely on theirs, and they keep their own.

The simulated bookie now answers all but a writer's entries out of order.

## What it costs

A loser's answer is now received and dropped, where it used to be cut off. A write-back reaches the third bookie too.

## What it gains

Twenty of 32 executors vanish at once, with 60 victims (the C relay, at 100 events a second). Each node has a network namespace, with TLS and no added delay, and there are three bookies.
These are dev builds on twelve cores of a busy machine, taking turns, with a fresh cluster for each of three runs. Times are each run's median, with the worst of all runs after it, in ms.

| | Dials that the bookies took | From the verdict to the seal | From the last heartbeat until live |
|---|---|---|---|
| Before | 687, 699, 570; half were the leader's | 544, 395, 436; 595 | 876, 756, 761; 962 |
| With this change alone | 0, 0, 0 | 58, 45, 84; 93 | 357, 369, 378; 433 |

The verdict came at 250 ms in all of them. A release build's handshakes are cheaper, and a fleet has more bookies to share them, so expect less there. It has longer round trips, though, and this kernel could not add any.
