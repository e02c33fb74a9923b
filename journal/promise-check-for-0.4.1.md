# The promise check for 0.4.1

Independent reviews ran 17 storms with 1,018 faults of nodes on a1e74b83, and three with 399 faults on 510f3068. None lost data or showed a second history. Two failed, each by a mistake of its checker.
Promises 4a, 4b, 7e, 11a, 13a, 31, 35 to 39a, 54, 56, 57, 59 to 66, 74, 78 to 80, 84, 86, 91, 95 and Ac were not part of that check, and it was not repeated after the last fixes.

Of 50,000 seeds at a1e74b83, 11 failed. [One drops a last copy](bugs/a-seed-that-drops-a-last-copy.md). Seven look like an upgrade in an outage of the store, which is fixed, but were not replayed.
The commits f20148d1, 58a5c054 and d73420c8, which are only in history, explain the other three: a quiet link that loses large packets, a mistake of the checker, and an anchor whose joining was never saved.

These finds have had no attempt at a fix, and have no test:

- A cache disk at 0.2 to 0.5 MB/s stalled users for 35 and 37 s in two runs of ten. Its verdict needs two trials of four reads, and each read queues behind the guests'.
- The client's `fetch` follows a 302 or 307 with a streamed body, where the standard one throws.
- `zlib`'s `flush` ignores its kind, inflating does not end at trailing bytes, `readline` keeps its listeners, and `Readable.toWeb` merges chunks. bc7ef3d4, in history, has untested fixes for `zlib`'s error codes and `readline`'s signal.

## CPU for an event

74d2ac04 and 510f3068 took turns on a quiet machine, with `python3 -m benchmarks.cost workloads/tool-loop-dense.json 60 144 --heap-mb 5-30`: 678, 640 and 644 µs against 681, 679 and 681.
Five copies of the journal wrote 1.5 to 1.6 times the bytes of three. Those runs were too short to show their CPU.
