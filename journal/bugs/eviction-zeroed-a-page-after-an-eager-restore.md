# Eviction zeroed a page after an eager restore

2027-01-10. Found by CI, in a random case of the memory's property test.

**How it showed.** A memory was grown, captured with no page changed, and restored. It was then written to, captured, and its cold pages evicted. The page by which it had grown read as zeros, with no error.

**Cause.** A restore that has nothing to load lazily, or whose lazy loading fails, loads eagerly, and the pager then catches missing pages only beyond the whole restored memory. Eviction had its own idea of where that is, namely beyond the module's baseline. So it discarded pages in between, which nothing would load again.

A real guest's first memory has changed by its first capture, so this needed the kernel to refuse lazy loading, or a memory that nothing had written to. No run is known to have met it.

**Fix.** Eviction asks the pager which pages it may take.

**Test.** `a_page_that_was_grown_before_an_eager_restore_is_not_lost_to_eviction`.
