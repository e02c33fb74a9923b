# Less state: lines for those that gain, and what was left alone

2027-01-08. The aim was at most 20 KB written to disk for an event of `tool-loop`, with three holders. **It is missed.**
Figures are single runs of a release build on a machine with a load average of 130 to 320. Each pair ran side by side, on embedded stores.

## The roofline

A turn of about 250 events rewrites 1 MB of live text and leaves a prompt of 0.5 MB as garbage. That is 6.1 KB an event, or 3.1 compressed. Three holders and two store nodes make it **15.5 KB,**
before the journal and before anything is written a second time.

Each holder was measured at 4.1 KB, over a minute with no compaction. With as much for each store node, that makes about 20 KB, and the journal comes on top. In a long run
compaction writes each change three times, which agrees with the 55 KB of [an earlier measurement](holders.md#what-the-second-standby-costs). The aim therefore needs fewer copies or more space.

## Deltas of 64-byte lines: on, for programs whose drafts they halve

They were [built but off](layer-format-2.md#lines-on-real-agents-and-why-they-are-off). Here is a shadow of 256 pages against none, for 60 s on three executors. The agents are four of the template's
at 100 events a second, and Go is 24 `tool-loop` harnesses of 20 to 40 MB.

| For an event: without; with | Sent to standbys, KB | Written by holders, KB | Capturing, µs | Executors' own CPU, µs |
|---|---|---|---|---|
| Python agent | 9.8; **3.5** | 3.0; **2.0** | 70; **41** | 845; 825 |
| TypeScript agent | 6.8; 4.7 | 1.9; 1.8 | 76; 63 | 838; 841 |
| Go harness | 11.0; 10.2 | 12.8; 11.5 | 47; 49 | 335; 344 |

Lines have a price that had not been counted. A restore decompresses every layer's lines before the program runs, where pages wait until they are touched. At one kill of eight Go harnesses, loading took 38 ms
with lines and 21 without. The whole stall was 270 against 106 ms, but most of that was in replay, and one kill on such a machine cannot tell it from noise. Python's restore was not timed.

So each program tries lines for 16 captures, and keeps them only while they halve its captures. Otherwise it frees the shadow, and tries again after 112 more. By the table Python keeps them,
and the others have them an eighth of the time. That rule was added after these runs, and has not been timed. A page that changes throughout now leaves the shadow, as a reused buffer would keep better pages out.

The shadow is 1 MB at most. The Go cluster's PSS was 1,635 MB with it and 1,728 without, which is noise. The comparison stays in the guest's pause: the earlier runs had drafts spaced out only by larger shadows.

## One pass in a merge

A holder's merge read and decrypted each file twice: once to verify all of it, and once to copy the live blocks, unverified. It now reads only those blocks, and verifies each as it copies it.
That at least halves the reads of a compaction or an upload. Its CPU was not measured by itself.

## Not built

| Idea | Why not |
|---|---|
| Drafts only between turns | A prototype had saved 40 µs an event, and lengthened the stall from 431 to 656 ms. The stall counts for more. It saves no disk either, since holders merge 30 s of drafts before they write. |
| Leaving out free pages | Go learns that a page is garbage only when it collects, minutes after the page was written to five disks. It would shrink new bases alone. And an allocator assumes things of free pages, such as that they are zero, so a restored memory that differs there is safe only by each allocator's own rules. |
| Compacting at twice the base, and not at one and a half times | By calculation each change would be written twice and not three times, for a chain that is a fifth longer on average. But holders' disks and the time to seed a standby are the tighter limits. |
| Stronger compression | [12% fewer bytes for 3.4 times the compressor's CPU](cheaper-checkpoints.md#compression). |

A profile of the executors' bulk threads showed no single large item. Switching threads, unmapping drafts, and filling the page cache and files in memory had a tenth to a fifth each.
