# A seal ignored what the leader knew, and programs stepped back in silence

**Found by** an independent review of [the verdict that no fix was possible](disks-that-all-go-back.md).

**How it showed.** A counter answered 10, the journal's disks were put back to when it had answered 5, and every node was restarted. It answered 6, under a green `status`.

**The cause.** Nothing compared a sealed log's end with anything. The leader had a higher position from heartbeats, and `History::close` even clamped a saved watermark that lay beyond the end. Only a living anchor could object.

**The fix.** Each log has a [mark](../marks-of-logs.md). If its seal ends short of that, its programs stop as `diverged`, until each is retried by name.

**Tests.** `crates/controller/src/cluster/tests/short_logs.rs`, and `known-issues/fixed/journal_disks_that_all_go_back_stop_their_programs.py`.

**Cost.** See the design.
