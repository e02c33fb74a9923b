# An independent review of the workspace

2027-01-08

It covers [the second memory](workspace.md), `driftwood cp` and the languages' view of the files. All ran on a busy machine, with a debug build and the embedded stores.

## What broke

| Finding | How it showed | Now |
|---|---|---|
| Python read nothing from `open(path, "a+")` after `seek(0)`. | The first seed of random calls, against CPython on Linux | The C library went to the end at every `lseek`, and Python asks for the position before it reads. Only a write goes there now. |
| An `os.pread` that should have failed trapped the program. | The second seed | What would fail is refused before the library's own code runs. |
| A copy could make its program fail. | 140 MiB into a program whose share was 128 MiB. After `retry` it answered 502, with the partial file still there. | A write that would fill over seven eighths of the share is refused, at a file's first piece if it can be. The price: a copy no longer moves a program to a larger executor. |
| A guest could exhaust the memory of whoever copies from it. | 15,000 empty files at a depth of 1,900 fit in `/tmp`, and `cp` took 1.5 GB. | Entries share the way to their directory: 23 MB. |
| `cp NAME:/file missing/` made a file called `missing`. | By hand | Refused, in both directions. |
| The manual called `/tmp` the same as the workspace in every way. | With `journal = "strict"`, new code found `/tmp` newer than its state. | That is by design, and the guarantees said so. The manual now does too. |

The host's file system had been compared with Linux already. The two worst bugs were above it, in the guest's library, where that comparison does not reach.
My first fix for appending moved the position even when the write was then refused, which the same seeds caught.

## What held

- **0.3.0's programs.** Five Go programs had files in `/tmp`, and kept unlinked ones open. 0.3.0 had moved one, upgraded one and forked one. All resumed and replayed.
  Forks and upgrades of them kept every file through the loss of all executors' disks.
  Its recordings of Python and TypeScript replayed. Its modules answered 2,400 random calls as before, except that `O_CREAT` on a directory now fails, as on Linux.
- **Faults.** A guest kept each file's checksum in its heap, and wrote, truncated, renamed and unlinked at random. Listings, times and inode numbers went into its output.
  About 500 steps each made an upgrade, a refused upgrade whose new code deleted files, a fork whose parent was removed, a copy of up to 100 MB, a long sleep or a replay.
  Five in seven had a fault at a random moment: the owner killed, all executors wiped, the controller killed, or a move. Strict and pipelined journals both ran. No file of a workspace was wrong or lost.
- **Collection.** A program that failed just after an upgrade was forked and removed. So was a fork of a fork, after two upgrades. All executors were wiped 20 and 45 s later, and the files were whole.
- **A full workspace** gave `ENOSPC` for bytes and for names, gave all its room back, and left SQLite sound.
- **Hostile names and links** wrote nothing outside a copy. A `read` token, and one for another app, were refused both ways.
- **`node:fs`** agreed with Node.js 20 in 12,000 random calls, but for the cases below.

## Wrong guesses

- That a program of 0.3.0 could be given a workspace in place, and silently keep the old `/tmp`. A new deployment always has another module, so it gets new code.
- That a strict guest could see a copy that arrived while it waited for a sync. It waits again.

## Still different from Linux

Python's unbuffered reads and writes moved at most 64 KiB in a call, and `readFileSync(fd)` minded neither a descriptor's access nor a position past the end. [Both are fixed](bugs/python-wrote-only-64-kib.md).

- In Python, a few calls on a descriptor of the wrong kind give another `errno`.
- In `node:fs`, a recursive `mkdir` may give `EEXIST` for `ENOENT`.

## Not tried

Workspaces over 250 MB, BookKeeper and S3, an upgrade while the store is down, and damaged layers. Kills fell at random, and not at each step of an upgrade.
