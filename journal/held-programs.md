# Held programs

## The problem

A program had promised to pay in 8 s. An operator forked it, with no flags, to look into something, and the payment went out twice, under two keys. The manual warned of it.
A fork is between turns as far as the host can see, and its timers are in its memory, so no choice of the moment helps. A rollback and a restored backup will have the same problem.

## Where effects wait

| Option | Verdict |
|---|---|
| At the anchor | It would have the request already. Its death makes the effect "in doubt", a drain must wait for it, and an anchor without a leader must learn of the release. |
| At the executor's gate | Nothing there is durable, and the host would count the stream as sent. |
| The worker gives the program no route | No new state at all, since streams already wait for a route. But a request that the guest has closed is still delivered, by design. Dropping those must happen before a release, in whichever incarnation sees it, so the host has to know that it *was* held. |
| **A flag in the host's state, changed by a record** | Chosen. |

While the flag is set, no stream is placed at an anchor, and one that the guest closes is dropped at once. Dropping them only at the release would have been simpler to reason about, but
a fork that polls with a timeout would fill its 256 streams and then turn its users away. An SDK's try that is dropped counts as declined, so its next try is an ordinary new effect even under `retry = "never"`.

The controller's record says what is wanted, and the host's flag says what is so. Each incarnation is told the first before it goes live, and makes a record only if the two differ.
A sleeper is woken only then. So failovers, moves, upgrades and changes of leader need no code of their own, and any program can be held by setting the field. A hold overtakes the
input that is queued, which a fork does not need, since it starts with no route, but a program that is held in mid-life does.

**A release must not overtake.** At first it did, as a hold does. A sleeper is not woken when an anchor at which it has no stream dies, so its route can be stale. Released
before the new route was admitted, its effects were placed at the dead anchor, and were then in doubt although they had never left. This was found by reading.

## Refusing

The refused keys are saved with the release, and the host journals the refusals and the release in one chunk. A separate command to refuse would need its own confirmation that the
refusal had been journaled before a release could be trusted. Keys are never used again, so the list can stay in the record, which also makes a repeat of the command harmless.

A mistyped key would release the very payment that it was meant to stop. So the API first asks the executor what waits, and changes nothing unless every key is there. An effect that the program
gives up and makes again under a new key in the moment between that and the release was at first sent: see [the review](review-of-lifecycle.md).

## Who is held

A rescue is not, since its parent does nothing more. A rescue of a held program is: otherwise a fork could get out by crashing.

`held` is a field beside `state`, and not a ninth state. A held program still runs, sleeps and moves, and scripts wait for those words.

## Cost

One more test of a flag when a stream is opened or closed, one byte in a checkpoint, and one command to the worker at each going live. It was not timed.
