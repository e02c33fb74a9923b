# A flooded program

2027-01-10

## The problem

[Admission](admitting-turns.md) guards an executor, and whatever joins a turn passes it by. One program fills one core at most, so its executor may never be busy. With two new requests for each answer, a request that took 1.6 s alone waited for 32 s, and the line only grew.
This had been called unfixable, since accepted input may not be dropped. An independent review pointed out that these requests need not be accepted.

## Where to refuse

Only the last was built.

| | |
|---|---|
| At the anchor, as for a busy executor. This was the review's proposal. | It needs a notice for each program, which every attach and handover must restate. `LetIn` admits all that wait, so it would need a count too. And it cannot take back what has been announced, so a burst of 128 on an idle program would still wait for two minutes. |
| In the worker, with no record | The refusal would be false if another worker of the incarnation then took the stream. |
| **In the recorder, by a record** | No message changes. The refusal passes the gate, so no replay can serve that request. It costs a few bytes of journal for each, and waits while the journal is out. |

## When

There are two kinds of server, and each has a rule (`runtime/src/recorder/flood.rs`).

- **One that accepts everybody at once,** as Go, Python and Node do. Once it has not blocked for 2 s and owes eight answers, it gets one request for each that ends. The rest wait in the inbox, and are refused after 10 s.
  A guest that waits for a model or an approval is blocked, and gets everything. One that answers quickly soon blocks too, so the eight do not limit its throughput.
- **One that serves a user at a time** leaves the rest in its backlog, even while it is blocked. Those are refused 20 s after they came, if anybody has been accepted meanwhile. Without that condition a slow start, or one long turn, would refuse users who wait in no line.

The waits are longer than admission's 4 s on purpose. A burst that a program works off in ten seconds was served before, and still is.
They count at most a second for each time slice, or an outage of the journal would refuse everybody who waited for a strict guest.

**A timer for the backlog was built and taken out.** A sleeper would have forgotten it, so the program had to stay awake, and the runtime's tests rightly hold that every blocked program can sleep. A refusal now waits for the program's next input. In a flood that is the next request.

## What an independent review found

- **Eight long polls beside a background job refused everybody,** even the request that would cancel the job. We had noted that as a limit, and it was a regression. The host cannot know what a request will cost, so it now lets one more in as a *scout*, and the next when that is answered. In case the scout is a long poll too, another follows once nothing has begun or ended for 2 s. A flood whose requests take over 4 s each can therefore grow again, slowly.
  Not counting requests that later ones have overtaken was rejected on paper: among a mixture of quick and heavy ones, no heavy one would count.
- **A move forgot the flood.** Ten seconds of waiting requests came at once, in the 2 s for which the guest did not count as busy, and took 56 s. A guest that goes live owing eight answers now begins as flooded, until it blocks.

## What is left

- A burst that a concurrent server accepts in its first 2 s is the program's own, up to its 256 streams. So are messages on open WebSockets.
- Eight requests that each compute for over 2.5 s take the last of them past 30 s.
- A parent's call, or a user who takes a connection up, is never refused. It waits behind refusable requests for up to 10 s, since serials must come in order.
