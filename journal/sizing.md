# The sizing table

2027-01-10

[The manual's table](../docs/operations/scaling.md#how-many-machines) is **put together from separate measurements,** most of them single runs on busy machines. No run had real agents of all three languages across zones, so expect an error of a half.
It is of one agent that streams 100 events a second without a pause, in a conversation of about 500 KB.

| | Go | Python | TypeScript | From |
|---|---|---|---|---|
| CPU of all nodes, µs an event | 230 | 1,729 | 1,480 | [The lab's Go harness](the-event-path-against-b7b7bdf6.md#the-table), which has no SDK, at 200 events a second. [The templates' agents](steps-that-were-left.md#python-and-typescript-against-native), on embedded stores |
| Memory with 50 MB of its own data, MB | 71 | 67 | 82 | [The lab's harnesses](benchmarks-up-to-0.3.0.md#three-languages-on-a-cluster), before 0.3.0 |
| Drafts, KB a second | 127 | 109 | 151 | [Recorded drafts](references-to-text.md), one every 4 s, with references for Go alone. [One standby](standbys-and-zones.md) is in another zone |
| Other traffic across zones, KB a second | 285 | 285 | 285 | Calculated below |
| In all, GB an hour | 1.5 | 1.4 | 1.6 | |

Among three zones, two thirds of what goes to a store or an anchor crosses one. For an event, that makes 2,850 bytes:

| | Bytes |
|---|---|
| [170 bytes](standbys-and-zones.md#what-is-counted) in each of the journal's five copies | 570 |
| The same, forwarded to one standby | 170 |
| 760 bytes of checkpoints, in two copies | 1,010 |
| The event itself, to the executor and back, which is a guess | 300 |
| A prompt of 300 KB for every 255 events, to the anchor | 800 |

Cores are bought for a load of 0.6, and memory to be 80% full. The prices are assumed: $0.04 for a core-hour, $0.005 for a GB-hour of memory, and $0.02 for a GB between zones. Disks add under 1% of the total with zones.

**Traffic between zones is most of the cost** at those prices, in every language. So checkpoints and drafts are worth more to save than CPU.
