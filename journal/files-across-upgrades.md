# `/tmp` across an upgrade

## The problem

A program kept an upload in `/tmp`, was upgraded, and the file was gone, though the command had succeeded. The manual said so in one line among the limits. But the files
are the host's state and not the guest's memory, so nothing stands in the way of carrying them.

The difficulty is *when*. New code is started while the old still serves, so that users do not wait for its start-up. And start-up is just when a program opens its database.

## Options

| Option | Verdict |
|---|---|
| Replace `/tmp` when the state is handed over | The smallest change, and it passes the reproduction. But code that opens `/tmp/app.db` at start-up has by then made an empty one, and holds a handle to a file that is no longer there. |
| Merge by path at that moment, keeping handles | The handle then reads other bytes than its owner has cached, and `if exists(path): load()` has already found nothing. No program expects either. |
| Start new code only after the old is frozen | Right, and simple. But every upgrade's users wait for a start-up, files or none. |
| **Start early with a copy, and again if the files have changed by the handover** | Chosen. |

So there is one rule, which is that of a restarted process: new code sees, from its first instruction, the files as the old code left them. The early start is only a guess
that they will not change. Users wait for a start-up, of 15 s at most, only when the guess is wrong. The executor compares the two exports byte for byte. An empty `/tmp` exports
as nothing, so scratch files that come and go in it cost no second start.

## Details that mattered

- **Inodes are renumbered.** `/tmp` counts on from the module's read-only files, and new code may have more of those. With the old numbers, a file in `/tmp` would hide one of the bundle's.
- **The copy is journaled** as records before the guest's first call, in chunks of 512 KiB, since a worker's event may have only 4 MiB. A failover or `replay` before the new code's first checkpoint needs nothing else.
- **Nothing is asked of the old guest,** so a program that 0.3.0 started hands its files over too.
- A refusal needs no undoing. The copy lives in the trial's worker, and dies with it.

## What it costs

The export is made twice, and is 32 MiB at most. It was not timed. The early copy is taken at any moment, so it may hold a half-written file. New code that fails on that was at first refused, and
now [gets the final files](review-of-lifecycle.md). A much larger workspace should not be copied like this.
