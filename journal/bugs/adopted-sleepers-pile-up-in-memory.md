# Sleepers that came from the store piled up in memory, and a wake waited behind them all

**How it showed.** An executor with an empty, slow disk took over 30 sleepers of 40 MiB. It grew to 1.3 GiB with `--memory-mib 512`, and one sleeper's user waited for over 40 s.

**Cause.** Every downloaded layer was handed to the disk at once. Each stayed in memory until it was written, and a read of it waited for that write.

**Fix.** At most 64 MiB of such layers, or one larger layer, wait for the disk. The others are let go, and downloaded again two at a time, at the disk's pace, as a standby's are.
A wake meanwhile reads the store. The same case now takes 5 s and 500 MiB.

**Test.** `objects_that_are_offered_faster_than_the_disk_writes_leave_memory_and_still_get_there`.

**Cost.** Those layers are read from the store twice, and until the second time their wake needs the store. No format changes.
