# A review of smaller drafts, and of standbys with no base

2027-01-10. This was an independent review, made by a model, of commit fe7eaaf6. It tried to lose or corrupt a program through [changed words](changed-words.md),
[references](references-to-text.md), [rarer drafts](rarer-drafts.md) and [standbys that get the newest parts first](newest-parts-first.md). No heap, file or answer was ever wrong.

## What held

The guest was in C. It kept a checksum of each page and file, and chained its answers. It flipped words in a drifting set of hot pages, cleared lines and pages,
copied text out of line, and changed single words of files in `/workspace`.

- **Random faults.** Six such programs went through about 100 faults in five runs: kills, a second kill within 2 s of the first, pauses, moves, forks, upgrades, flipped bits in
  cache files, outages of the store, and every cache emptied at once. Checkpoints were 1 s to 3 minutes apart, and stored chains had up to 28 layers. One run had replicated stores and no caches, and one had idle cores.
- **Long chains.** Heaps of 40, 64 and 200 MiB, the last mostly repeated text, changed for 200 s. They were right when restored from a standby, and from the store alone.
- **Standbys with no base.** The whole cluster ran on one busy core, so that a base took many seconds. While both new standbys lacked it, the owner was lost, and then its heir too. In other runs the program was
  drained, moved, upgraded or left to sleep, or its executor was sent SIGTERM, some with the store out and some with its layers deleted. Whenever `status` was green, the program outlived its owner with no store.
  A drain of the only whole standby waited for two others to be ready.
- **The last whole copy returns.** With the store's layers unreadable, deleted or damaged, and the whole copies down, the program waited. It went on within 6 s of one's return.
- **Two storms** of the black-box checker passed on replicated stores, with the seeds 660417 and 660418, and 16 and 12 programs.

The first runs without a base proved little. Bases came within a second, and a young program can be replayed from its start with no store. They were repeated on the busy core, with a checkpoint as the fallback too.

## What was found

**Layers of earlier builds of level 4 cannot be read.** Run a program that changes a few words under 20d6f1a2, stop the cluster, and start it with this build. The program ends as diverged,
with "its words are of no pages of its memory". That happened to seven of seven busy programs, and not to one that had no lines. The earlier build wrote lines at level 4, and `read_words` in `image/src/format/mod.rs` reads lines only below
that level. No release wrote such layers, so no promise is broken. The earlier build and `retry` brought the program back.

**A drain of the owner returns while no standby is ready.** Lose both standbys on a busy cluster, and drain the owner. It is "safe to kill" after 4 to 6 s, when the new owner has the only whole copy outside the store.
When the store then went out and the new owner was lost, users waited for as long as the outage lasted, in two runs of two. The earlier build had two ready standbys by then, and its users waited 1 s.
Killing the drained executor itself stalled nobody, and the drain did wait for the store's copy to be verified, so this is the known cost of paced bases. But a script that drains one executor after another should wait for a green `status` between them.

**A move fails if the store has lost a layer that its destination lacks,** although the owner has it. The program runs on where it was, and the store is mended soon afterwards. The earlier build did the same for a destination
that held nothing. It now also shows when the destination is a standby with no base. The cause was not traced.

The last two [have since been fixed](bugs/three-gaps-of-standbys-with-no-base.md).

## What was not tried

Layers of levels 1 to 3 were not mixed with new ones on real processes, for want of a binary that writes them. Nor were real agents, heaps over 200 MiB, full disks, cut networks or timing tested.
Nothing counted how many layers had words or references, or how far apart drafts were.
