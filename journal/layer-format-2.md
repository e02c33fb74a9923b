# The layer format of level 2

2027-01-08. This changes [the format of level 1](image-format.md), whose blocks, codec and ids stay, and the layout of
[its encryption](encrypting-what-is-stored.md).

## The problem

Five things that are about to be built would each have changed the stored bytes, one after another:

1. A restore that pages in from a peer or from the store, by ranges.
2. Encrypted files on executors' disks, from which a worker pages in.
3. Deltas of 64-byte lines. A review had sized them at 18 times less for a Python agent.
4. A workspace of up to 4 GiB, saved at the same moment as the heap.
5. Objects past the 5 GiB that S3 takes in one request.

A sixth came from reading the design for holders. Every holder will merge its own chain, and any of them may write its merge to
the store as a repair. At level 1 a merge makes new checksums for whatever it has produced, so a merge that loses a page, or picks
a stale copy, makes a layer that verifies. With one merger, the owner, that was one risk. With three it needs a check.

## What level 2 is

`crates/image/src/format/v2.rs` and `crates/encryption/src/cipher/mod.rs` draw it.

| Need | In the format | Built and tested | Left for whoever uses it |
|---|---|---|---|
| Ranges | State, lines and index are at the end, in one piece. The state has left the index, so the layers below the top are opened without theirs. | `Layer::reopen`, `Keys::for_ranges` | A `Source` that fetches ranges |
| Encryption | Segments of 4 KiB, each followed by its tag. The key is the object's own, and no longer depends on its length. | In the store and the journal | Executors' files; handing a `MessageKey` to a worker |
| Lines | One frame for each memory, read with the index | Capture, merge, restore, eviction | Turning it on, below |
| A second memory | Up to eight, each with its own ids and sum. One may join a chain at any layer. | `Snapshot::and`, `Image::of_memory` | The workspace |
| Large objects | No offset is stored, and a ciphertext can be written before its length is known. | | A multipart upload. Nothing can pass 5 GiB until there is a workspace. |
| Checked merges | A checksum of each page as captured, and their sum for each memory | Every load, and every merge into a base | |

## Each decision

**Encryption goes around the layer, and not in it.** Encrypting each block would let a merge copy blocks without touching them. But
every block would need a nonce and a key id, a data key could not be retired while one old block lived on in a merge, and the worker,
which is not trusted, would do the encrypting. Around the layer, a merge decrypts and encrypts again, at 0.2 µs a KB each way
(from the entries of 16 KB below), where compressing takes 3.5 µs a KB. The key that was already derived for each object is the key that a worker may
have: it opens nothing else, and comes from the ring, so it outlives a restart without lying on the disk. This was reasoned, and only the second design was built.

**Segments of 4 KiB.** Level 1 had 256 KiB, with all tags at the end, so a fault would have taken two reads and some 50 µs of AES
for a block that decompresses in 20. With 4 KiB a block of 7 KB lies in two or three segments. The price is 0.4% in bytes, and the CPU below.
The length used to be in the key, to catch a message that was cut. The last segment is never full, which catches that as well.

**Lines, and not XOR.** Two sets of lines combine without the page beneath, so drafts can be merged by whoever lacks the base.

**Lines are read when a chain is opened, and not at each fault.** My first plan put them in blocks, in the index like pages. A hot page
can have lines in each of 48 layers, so one fault would have decompressed 48 blocks, about 1 ms, for just the pages that a restore needs first.
One frame for each layer is read once, and comes in the same range as the index.

**What bounds the lines.** A merge without a base cannot turn lines into pages, so I expected to need a limit that the tracker
could not keep: it does not know when a merge has happened. None is needed. A page gets lines only after a capture has taken it whole, so any
merged run has lines only of pages that were in the shadow when the run began. That is at most 4,096.

**One chain for heap and files, and not two.** Two chains would spare cold files the heap's compactions. But they double the requests to the store, whose
budget is 1.5 a minute, and everything that holders do. Compaction goes by size, so a base of 2 GiB is rewritten only after 1 GiB of changes.

**Page checksums, and not the tracker's hashes.** The plan was to check a repair against the owner's page hashes. Those are under a key that
never leaves the worker, and are unknown for pages that a lazy restore has not touched. A 32-bit xxh3 of each page travels in the index
instead, and the header has the sum of them all. The tracker gets the old checksums from the indexes when it restores, so it reads no page for that. The sum shows
a lost or stale page from the indexes alone, and each page's checksum shows wrong contents, such as lines laid on the wrong page, when it is read.
A page of level 1 has none, and counts as zero until it is next written. These are against accidents: the cipher is what stops a forger.

## What it costs

`heaps capture --checkpoints 90`, `heaps restore --programs 133` and `encryption-cost`, which are examples of the `image` and `checkpoint` crates.
Release builds on a quiet AMD EPYC, on eight cores, 3bef947 and 59d6492 in turn, three runs each: median (worst). The heap is 200 MB.

| | Level 1 | Level 2 | Due to |
|---|---|---|---|
| The base, KB | 85,023 | 85,224 | Page checksums |
| Pause for the base, with no precopy, ms | 171 (175) | 179 (181) | The same |
| Pause for 1% of the pages, p50, ms | 2.0 (2.1) | 2.2 (2.2) | The same |
| A merge into a base, ms | 249 (249) | 240 (246) | Noise |
| 133 restores that touch 5%, second round, CPU-s | 9.55 (10.2) | 9.90 (9.94) | Within the noise |
| Storing an object of 100 MB, CPU-s/GB | 0.93 (0.94) | 0.97 (0.97) | Small segments |
| Encrypting an entry of 1 KB, µs | 0.81 (0.83) | 0.81 (0.81) | |
| The same for 16 KB | 3.28 (3.29) | 3.55 (3.56) | Small segments |

## Lines on real agents, and why they are off

Four of each template's agent at 100 events a second (`benchmarks/languages.py cpu`), each with another size of shadow, for 40 s. One run,
a build with `opt-level = 1`, and a machine with a load average of 90.

| Pages in the shadow | None | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| Python: KB of drafts a second; drafts | 1,556; 75 | 559; 69 | 252; 14 | 253; 15 |
| TypeScript | 473; 79 | 260; 40 | 147; 22 | 150; 23 |

The Go agent made too few drafts to tell. **Only Python's first two columns compare fairly: 2.8 times less, for 1 MB of shadow.** With more, the drafts became
rare, which I did not expect. I infer that comparing pages in the guest's pause made the pause long enough for the policy to space them out. Where a draft
did follow the last after half a second, it had 140 to 180 KB, against about 500 without lines. That is far from the 18 times of the review, which
sampled every 9 s and left out the host's state.

So `Tracker::store_lines_of` is not called yet. Before it is: move the comparison out of the pause, into `Snapshot::finish`, measure a release build on
quiet cores, and weigh the shadow against the aim that memory does not rise. [They have since been turned on](less-state.md), for the programs that gain.

## A test that had to change

`trouble.rs` in the executor's tests damages "the last zstd frame before the index", which used to be a block and is now the state. It now
skips the state, and so damages the same block as before.
