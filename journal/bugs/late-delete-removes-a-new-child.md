# A late copy of a `DELETE` destroyed the new child of that name

**How it showed.** An independent review paused an anchor. The parent's `DELETE` went through another after 20 s, and the parent started the child again and gave it work. The first
anchor then woke and carried out its copy. The new child was removed, with all its state.

**The cause.** These requests were safe to repeat, but not to reorder. An outside server has the `Idempotency-Key` for this, and the controller was not told it.

**The fix.** The request carries the host's key, whose number counts up. A child's record has the key that started it, and an earlier `DELETE` or call does not touch it. A key from before an upgrade is earlier
than any after. The parent's record has its last 32 removals, and an earlier `PUT` does not undo one.

**Test.** `a_late_copy_of_a_request_neither_removes_nor_reaches_a_later_child_nor_revives_an_earlier`.

**The cost.** A field in the anchor's report and in the state that it hands over, two in a program's record, and a write of the parent's record for each removal.

**What was left** has been [fixed since](late-put-revives-a-removed-child.md).
