# The newer metadata disks looked old when they came back

**Found by** an independent review of the stores. It came with [an earlier fix](old-metadata-had-newer-data-deleted.md).

**How it showed.** A cluster ran for 20 s on old metadata disks, and then got the newer ones back, as the manual advises. All data was there, but `status` still asked for `claim-store`.

**The cause.** Store nodes went on raising their counts under the old metadata, and soon passed those on the newer disks.

**The fix.** While `/gone-back` exists, no count is raised. A node writes the count that it missed into its znode, and so knows after a claim that this very loss has been accepted.

**Not chosen.** Keeping both counts on the disk, and accepting either. A backup from between the two would then have passed with no claim.

**Tests.** `a_count_stands_still_under_old_metadata_until_that_is_accepted`. `metadata_that_is_put_back_has_no_newer_file_deleted_until_the_store_is_claimed` waited for the counts to move during the doubt, and now waits for each node's report.

**Cost.** One more read every 3 s for each store node.

**What is left.** A store node that had been down since before the backup sees no loss. If it is the first to reach the old metadata it counts on, and asks for a claim later.
