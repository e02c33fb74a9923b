# An independent review of long sleepers, warm followers, resumed answers and two shims

2027-01-08. Debug builds on a very busy machine, one run each. The experiments with long sleepers were not repeated on the day's last commit.

## Resumed answers: what broke

All three were seen from a guest, against a mock with TLS.

| Seen | Cause | Now |
|---|---|---|
| **Two answers were spliced, with a clean end.** The server began each connection with an event that had no id, and ignored `Last-Event-ID`. | One flag meant both "this stream has brought something" and "the seam has been checked". The greeting set it, so the first id was never compared. | The seam stays open until an event with a name has followed it. |
| A Gemini interaction whose first event had no `event_id` ended in an error at its first cut. | The interaction's id was read only from events that had an id of their own. | It is read from any event. An opening event at a seam is refused too: by reading, the same interaction sent from its start would have passed. |
| OpenAI's Python and Go SDKs got an error at the first cut, from a provider that honours `Accept-Encoding`. | Both accept gzip unasked, and a compressed answer cannot be cut into events. | The anchor asks for `identity`. Inflating was not built, since a successor would need the decoder's state. |

Two things stay. An event without an id is passed on before the seam is checked, since it might otherwise wait for ever, so a greeting is shown once for
each connection. And with `last-event-id`, a client that waits for the head of a stream that has no event yet waits until it has one.

## Resumed answers: what held

With OpenAI's SDKs in Python, TypeScript and Go, each answer checked by its SHA-256:

- cuts inside every seventh event, both clean and abrupt, and 3,000 events with no pause;
- events of 1.5 MB, and in Go one of 5 MB;
- an anchor replaced in place while the mock held back the last bytes of a 1.5 MB event;
- a program that fell asleep in mid-answer, and was moved;
- a wider `allow` in mid-answer. A narrower one ended the answer with an error at the next cut;
- exactly one cancellation after an early close, and none after a whole answer.

Reading found no way for a guest to get past `allow`, beyond the two documented requests.

## Long sleepers: what broke

These were passed to their author.

- **`logs` gave no answer in 60 s** for a long sleeper whose top layer had 1.2 GB. With 420 MB it took 1.3 s. The whole layer is fetched, and the leader waits
  for 2 s. After `stop`, `logs` was empty at first, and the output's late saving raced the checkpoint's deletion.
- **Every executor loads every module that a long sleeper uses.** Ten old deployments kept ten zygotes, and one bare Python module took 127 MB of disk.
- **A timer loses a whole outage of the metadata store** if the leader changes before it can save the clock. One that was due in 58 s rang 59 s after an outage of 600 s.

## Long sleepers and followers: what held

- Twenty users counted with their programs, which were put away between most requests, while the leader was paused three times and killed three times. No count was wrong, and
  the longest wait was 2 s.
- Six timers rang once each, and none early. Their lateness adds up: 7.9 s after those six changes.
- `rotate-url`, `key rotate`, `replay`, `fork`, `release`, `logs`, `stop` and `rm` on small long sleepers. A fork, and a fork of that, outlived their removed ancestor.
- A follower that lags by any number of commits derives what a fresh one does, in 400 storms with long sleepers, forks, children, secrets, upgrades and reused names
  (`cluster/tests/laggards.rs` keeps 150). That test's first version let a follower read records in any order, and it lost a standby whose boot it read too late. That was the test's
  fault: a real follower reads such a record again when it reaches the commit that wrote it.

The rewriting of level 1's records, and custody, were only read. No 0.3.0 binary was run.

## The shims held

- Python: in 600 rounds, finalizers woke the loop, started threads and timers, and raised signals, with the collector's threshold at 1 to 8. No wake was lost.
- TypeScript: 60 random bodies of up to 1.6 MB came back whole, while the heap grew between every two reads.
