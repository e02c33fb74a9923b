# A store that was barred took writes

**Found by** CI, once [a deploy](retire-spoilt-machine-code-in-use.md) no longer listed the store first. 0.4.0 does not have it.

**How it showed.** A deploy put its module in an old copy of the store, under the mount point of the missing disk. Any checkpoint could have gone there too, or into another cluster's bucket.

**The cause.** `put` learnt of the bar by asking for the store's handle. The fix that made it refuse to overwrite without custody moved that line into the branch for no custody. The only test of the bar on writes went through a deploy, whose listing hid the loss.

**The fix.** `put` asks first, whatever the custody.

**Test.** `nothing_is_written_to_a_store_that_is_barred`.
