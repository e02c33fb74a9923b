# References to text in the same layer

2027-01-10. It goes with [changed words](changed-words.md) and [rarer drafts](rarer-drafts.md), and the first of those describes the recorded drafts.

*A [survey of each capture](gos-capacity.md#what-was-changed) has since replaced the trial that decided whether a program has references.*

**The problem.** For each prompt an agent copies its whole conversation several times. The copies lie hundreds of kilobytes apart, and a block's compressor sees 16 KB. Larger blocks would make every page fault slower.

**The design.** A page of which half repeats the layer's last 4 MB of plain blocks is stored as pieces: new bytes, and references to those blocks.

- A referring block begins with the place and checksum of each of its sources. So loading it needs no index, and works when the sources' own pages have been superseded.
- It has at most eight sources, all plain and all before it. `Layer::open` checks that against the index. A load checks it again by itself, and then checks each page's sum.
- The index marks both kinds. A merge encodes them again, and copies all other blocks as before. It looks for repeats only if [a quarter of its pages](steps-that-were-left.md#merges-that-search-only-if-a-quarter-of-their-pages-refer-kept) refer.
- Plain text is indexed at every 32nd byte, and a page is looked up at every 31st. The two meet within any repeat of 1,000 bytes, with no rolling hash and no vector instructions.

## Figures

In the cluster of [changed words](changed-words.md#figures), with words and the first formula for rarer drafts in both rows:

| For an event | Sent to standbys, KB | Written by holders, KB | Captures, µs | Executors' background threads, µs |
|---|---|---|---|---|
| Without references | 5.6 | 4.1 | 61 | 42 |
| With them | 3.5 | 1.9 | 55 | 55 |

On recorded drafts, with words always on and a draft every 4 s. The machine was busy, so times are high, and vary by a fifth.

| Without; with | Go | Python | TypeScript | Dense |
|---|---|---|---|---|
| Drafts, KB a second | 300; 127 | 109; 87 | 151; 128 | 291; 238 |
| Parts of 30 s, KB a second | 88; 28 | 28; 19 | 75; 54 | 212; 193 |
| Captures, ms a second | 6.0; 5.2 | 2.3; 2.3 | 3.4; 4.0 | 3.1; 3.6 |
| One holder's merges, ms a second | 0.7; 1.6 | 0.2; 0.4 | 0.3; 1.0 | 0.4; 1.5 |
| A new base, MB | 6.6; 2.0 | 6.0; 5.8 | 6.2; 4.7 | 20.0; 19.2 |

**The price is in merges,** which three holders make. So a program keeps references only while a third of its whole pages are repeats, which of these only Go's are. A sixteenth would keep them for Python and TypeScript too, for a sixth fewer bytes. But it keeps them for the dense harnesses as well, which would then take nearly 4 ms more CPU a second each.

## What else was tried

| | Go's drafts, KB a second |
|---|---|
| As chosen, but with fewer lines replaced | 128 |
| An index at every 16th byte; every 64th | 124; 145 |
| Pages refer from a quarter repeated, and not a half | 139, since their new text can then not be referred to |
| The last 16 MB, and not 4 | 128 |
| Repeats from 40 bytes, and not 64 | 129 |

- At first a repeat was only followed from the byte where the last had ended. A copy that is a few bytes out of line then lost its source at every block's end. It now follows the same alignment across any gap.
- With only eight sources kept decompressed, each copy of a conversation decompressed it again. Go's whole load took 71 to 90 ms, and 49 ms once merges and whole loads kept 256. A page fault still keeps eight.
- References between layers would save more, by the prototype's figures, and were not built. A layer could then not be dropped, merged or paged in by itself.
