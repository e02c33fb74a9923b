# One flipped bit on an executor's disk changed a running program

**Found by** an independent review.

**How it showed.** One bit flipped on the device under an executor's folder, and the kernel dropped its cached pages. A program then told its user "costs 000" for "costs 100", from its initial memory and from its app's files, under a green `status`. After a failover the replay did not match, so the program was `diverged` too.

**Cause.** The executor checked a module's tag, wrote the checked bytes to a nameless file on the same disk, and mapped that. Machine code, the interpreter's first heap and the app's files were then paged in from the disk for as long as the executor lived, with no check. [The entry that chose this](../signing-compiled-code.md) knew it, and weighed it against memory.

| Option | Verdict |
|---|---|
| Page the module in through `userfaultfd`, with a sum for each page | Wasmtime maps code and images itself, and the workers would no longer share the pages. |
| `fs-verity` on the nameless file | It checks exactly this, but ext4 needs a feature flag that most disks lack, and XFS and overlayfs cannot do it. A second path would still be needed. |
| A sealed `memfd` for every module | Right, but every executor loads every deployed module. The templates' artifacts are 128 MB (TypeScript), 145 MB (Go) and 200 MB (Python), so one team's hundred apps would take 15 GB of every executor. |
| **A sealed `memfd`, and idle modules beyond a share stay on the disk** | Chosen. |

**Fix.** A worker maps only a sealed file in memory (`worker/src/process/mod.rs`). The executor maps it too, so that it counts once in the memory that it reports.
Modules that nothing has run for a minute keep their place only within a sixteenth of the memory, most recently used first (`executor/src/loaded_modules.rs`). The others are read from the disk, checked and loaded when a program needs them.
Each executor also scrubs its disk's copies, reports a bad one in `events`, and replaces it.

**A wrong turn.** The first draft could unload a module as soon as it had been loaded, if the share was used up. Its restore still held the old template, so each further program would have loaded a copy of its own. A module now stays while anybody holds it, and for a minute after it was asked for.

**Two regressions,** found by an independent review of this fix. A module was unloaded though its disk had been full when it was written, so a sleeper's wake waited out an outage of the store. And after the key file was replaced, an unloaded module was compiled again while its user waited 13.7 s.
Both came from taking the disk's copy on trust. A module is now unloaded only while its copy is known to be sound under the present key, and is loaded again ahead of need when that ends. The scrub also writes a missing copy. The test is `a_module_is_left_to_the_disk_only_while_that_has_a_copy_under_the_present_key`.

**Tests.** `no_file_that_an_executor_has_open_can_change_the_code_that_it_runs`, `machine_code_that_goes_bad_on_the_disk_after_it_was_loaded_is_reported_and_replaced`, and those in `loaded_modules.rs`. The review's script, which flips bits on a loop device, holds.

**Cost.** Each module that runs on an executor takes its whole size in memory, where before only the pages in use did, and those could be dropped. The second copy on the disk is gone.
On an executor of 1,500 MB, which keeps no idle template, the first start of each took 0.42 s (Go), 0.69 s (Python) and 0.38 s (TypeScript), and the second 0.04 to 0.11 s. Those are single runs of a debug build on a busy machine. An executor of 48 GB keeps about eighteen idle modules, and a restore of those costs what it did.

**What is left.** The `driftwood` binary itself is mapped from wherever it is installed, as any program is. Artifacts that differ only in their files do not share their machine code.
