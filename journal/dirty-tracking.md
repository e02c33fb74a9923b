# Finding the pages that changed

## The problem

A harness has 200 MB of memory and changes about 5 MB of it between checkpoints. It is paused while we find
and copy those pages, and we want that pause under 10 ms at p99.

## Options

From a prototype that preceded this repository, with 10% of 100 MB written:

| | First write to a page | Finding them | |
|---|---|---|---|
| **`userfaultfd` `WP_ASYNC` and `PAGEMAP_SCAN`** | 1.2 µs | 2 ms | Linux 6.7; blocked by Docker's default seccomp profile |
| **Hashing every page** | nothing | 16 ms | works anywhere |
| `mprotect` and a signal | 54 µs | 19 ms | runs out of mappings |
| Soft-dirty bits | | | absent from our kernel, which reports success anyway |

We use the first, and the second where it is missing or a simulation wants no help from the kernel. The
same random test holds both to an oracle, switching between them in mid-chain. It also passes as `nobody`,
with `vm.unprivileged_userfaultfd=0`.

**Page tables.** Protecting a range builds its page tables, which for a 4 GiB reservation would come to
8 MB a program. So the reservation is only registered, and just the part in use is protected. A page that
appears later is unprotected and so reads as written; the scan asks only for pages that exist. A process
with one 200 MB memory has 0.6 MB of page tables in all. The module's data stays shared until written.

## What a real guest showed

Everything below is from a shared 32-core VM that other work kept overloaded. On a synthetic heap (the
`heaps` example, 2 MB changed in 200) the pause was 1.0 ms at p50 and 1.2 ms at p99, against 40 ms with
hashing alone, and we thought the job done.

Then we ran the lab's Go harness in the runtime, from a throwaway driver in virtual time: 100 MB of text,
200 events a second, a 100 KB prompt and 512 KB of churn every six seconds, a checkpoint every ten. Its p99
was over 80 ms, for two reasons.

1. Each garbage collection made the kernel report 43 MB, of which hashing found under 10 MB changed. The
   rest was mostly every other page of the garbage, which we take to be Go clearing mark bits that were
   already clear. Now the kernel only names suspects, and a page is copied if its hash differs from last
   time. That costs 8 bytes a page, and saves 8% of the bytes stored as well.
2. We copied into huge pages, to take fewer faults. Here a fresh one often cost 4–5 ms, probably because the
   hypervisor had yet to back it. Small pages, populated 256 KB at a time, are slower at best and much
   faster at worst. The table below was measured so; [populating was later dropped](cpu-per-event.md#headroom).

| Pause | p50 | p99 | Worst | First capture, 113 MB |
|---|---|---|---|---|
| Huge pages (`47b5698`), 30 minutes | 2.2 ms | 94 ms | 132 ms | 267 ms |
| Small pages, 15 minutes | 3.5 ms | 25 ms | 31 ms | 88 ms |
| **Small pages and the hash filter**, 60 minutes | 3.6 ms | 14 ms | 23 ms | 78 ms |
| The same, a checkpoint every 5 s | 2.5 ms | 13 ms | 20 ms | 70 ms |
| Hashing alone (huge pages), 15 minutes | 45 ms | 57 ms | 67 ms | 296 ms |

**That misses the 10 ms.** One checkpoint in forty follows a collection, and must still hash 43 MB. The
first one after a restore will be worse, since no hashes are known yet and every suspect is copied. A
program's first capture copies all that it has built, in one pause. Going lower means copying while the
guest runs, which needs synchronous write faults; we have not tried it.

## Copying beside the guest

That last guess was wrong. Asynchronous faults are enough: protect the written pages again, *then* copy them on another thread, and copy
in the pause only what was written meanwhile. A copy may be torn, but only of a page that will be copied again. Virtual machines are moved
this way.

With 100 full-size harnesses streaming on a shared VM, the pause became 0.3 ms at p50 and 0.8–1.3 at p99. `crash-at-peak` had had 4 and 33. It costs a second
scan of the page tables, about 0.25 ms.

A guest can be captured only at a host call, and one that is computing dirties pages until it gets there. With 8 MB rewritten in each turn,
a tenth of the pauses were still 6 ms. So the copy now begins once the guest is at a host call, and is repeated, twice at most, if the
guest then runs for long.
