# Changed words replace lines

2027-01-10. It follows from [a review of drafts](appending-drafts-without-merging.md), and goes with [rarer drafts](rarer-drafts.md) and [references](references-to-text.md).

**The problem.** An agent changes a few reference counts and pointers in each of hundreds of pages. A draft held a 64-byte line for each, and only for 256 pages, because pages were compared while the guest was paused.

**The design.** A draft holds the XOR of each changed 8-byte word. A line may also be cleared first, and then its words replace it. Three things follow from that one bit for each line.

- The lines of levels 2 and 3 are read as cleared lines. So old and new layers merge in any order, without the page. With XOR alone, old lines above words could not have been written as words.
- A line of new text is stored as text, which compresses better than its XOR with garbage.
- There is one type, one way to combine and one way to apply.

XOR is not idempotent, so a page's words always carry the sum of the page that they make. Every load checks that, and words with no sum are refused.

**Outside the pause.** The tracker lends its shadow to the snapshot, which compares pages as it compresses them, and sends the shadow back. One that is not back when the next capture reads its first page is given up, and pages are stored whole again. So a stale shadow cannot be used, in whatever order snapshots are finished or dropped.

## Figures

In a cluster, `sdk-agents` ran with nine agents on embedded stores, from 40 to 160 s. The builds ran side by side on three quiet cores each, once, and the checker passed. The second row also has both standbys getting every draft, which by itself sends more.

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs |
|---|---|---|---|
| Lines | 14.2 | 8.0 | 140 |
| Words | 9.9 | 5.9 | 119 |

The choices were made on recorded drafts, played again through the product's tracker. They were of the three templates' agents at about 92 events a second, with conversations that opened with 500 KB, and of three `tool-loop-dense` harnesses. Cells are KB of drafts a second.

| At the old pace of drafts | Go | Python | TypeScript | Dense |
|---|---|---|---|---|
| Lines of 256 pages, imitated by the new code | 599 | 563 | 693 | 368 |
| Words of 1,024 pages | 545 | 239 | 449 | 356 |

| With references, and a draft every 4 s | Go | Python | TypeScript |
|---|---|---|---|
| No shadow | 147 | 273 | 243 |
| 512 pages | 134 | 104 | 155 |
| **1,024 pages, and lines with six changed words replaced** | 127 | 87 | 128 |
| The same, with no line replaced | 132 | 89 | 136 |
| 4,096 pages, and lines with all eight replaced | 127 | 87 | 128 |

Storing a page whole from 1,500 or from 3,600 changed bytes, and not from 2,560, moved no figure by more than 8%.

## The trial

Words cost 4 MB for the shadow. And a restore reads every layer's words before the program runs, which took 3 to 5 ms for chains of five or six parts, against 0.3 ms with none. So a program keeps them only while they save an eighth of its changed pages' bytes.

We first took the prototype's fifth, which turned words off for TypeScript. Its drafts were then half as large again, since the pages that words cannot help are copies of text, which count in full and are stored in little. The dense harnesses lose words at a draft every 4 s, and with them 7% of their bytes.

A trial now lasts 8 captures and a rest 56, half of what they were, because captures are rarer.

**Not measured:** the restore of a chain of 48 parts that all have words, as a long-lived agent with much cold state will have. By the figures above it would add 20 to 40 ms. If that shows, list a layer's worded pages in its index, so that a frame which is wholly superseded need not be read.
