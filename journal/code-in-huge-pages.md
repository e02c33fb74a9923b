# Machine code in huge pages

2027-01-10. An [earlier try](profile-of-an-event.md#not-kept) got no huge page, and did not find out why.

**The problem.** A worker wakes with an empty TLB, and has page tables of its own. The code that one event runs is scattered over the executable's 50 MB, so each page of it costs a walk through cold tables, and in a VM through the host's too.

**The experiment.** A library that was linked into the zygote gave each fourth worker another layout, so all four ran in one executor at the same time. The load was 133 C relays, on four cores of a busy EPYC VM.
Cells are µs an event in workers, in each window of 3 s. The commit *Keep the switches that an event's path was measured with* has the library.

| In huge pages | A tick of 12 ms | No tick |
|---|---|---|
| Nothing | 33.2, 33.1, 32.6, 29.5 | 47.1, 49.4 |
| **The executable's code and constants** | 28.5, 29.4, 30.5, 26.4 | 42.4, 44.2 |
| And the module's code, which for the relay is too small to get one | 29.5, 30.0, 28.6, 25.6 | 42.3, 44.4 |
| And the worker's own heap | 27.5, 28.5, 28.6, 25.5 | 40.8, 43.1 |

The heap's 1 µs would cost each worker 2 MB, so only the code is kept.

| How | |
|---|---|
| A copy in anonymous memory, as in the experiment | It works on any kernel, but takes 50 MB in each zygote. |
| One copy in a file in memory, from which an executor starts its zygotes | 70 MB for each executor, which cannot be dropped. Not built. |
| **`MADV_COLLAPSE` on the executable's own pages** | One call, and every process on the machine shares the result. |

**Why the earlier try failed,** most likely: the linker put the code one page further into memory than into the file, and a huge page needs both to agree. A release is now linked with a page size of 2 MB.
That takes nine bits from the randomness of the executable's address.

**It depends on the kernel.** On Linux 7.3 with ext4, a test program's 50 MB took 180 ms to collapse the first time and under 1 ms later. A real executor then had 48 MB in huge pages, and one of its workers 18 MB of the executable.
On 6.18 no worker got a huge page for the executable. That kernel does give them to a file that was written with one large call, as a module's machine code is, so copying the executable into place with `dd bs=128M` may do. That was not tried.
The gain of the shipped form was not timed, nor was the gain in executors and anchors.
