# A late `PUT` revived a removed child, and a late `DELETE` could still destroy one

**How it showed.** An independent review of [the order of requests to children](late-delete-removes-a-new-child.md) delivered them to the leader in other orders:

| The parent made | They arrived as | Result |
|---|---|---|
| `PUT`, `DELETE`, and 32 other removals | the same, and a copy of the `PUT` | The child was back. |
| `PUT`, which timed out, and `DELETE` | `DELETE`, `PUT` | The child ran, after a 204 for its removal. |
| `DELETE`, which timed out, and `PUT` | `PUT`, `DELETE` | The child was destroyed, after a 204 for its start. |
| The same | half of the `DELETE`, and `PUT` | A 204, and a child that was stopped. |
| `DELETE`, an upgrade, `PUT`, an upgrade | the same, and a copy of the `DELETE` | The child was destroyed. |

**Cause.** A request that found nothing to do left no trace, and a removal that made room in the parent's record left none either. Keys of two earlier codes had no order.

**Fix.** Every `PUT` and `DELETE` is saved before it is answered, whether or not it changes the child, and any request finishes a removal that has begun. The parent's record keeps
256 removals, which is as many requests as it can have under way, and the key of the last that it has forgotten. A `PUT` from before that gets a 409, which only a parent that still waits for it sees.
Of two keys without an order, the one that arrives later undoes nothing.

**Tests.** `a_late_start_revives_no_child_however_many_others_were_removed_since`, `a_start_that_arrives_only_after_its_removal_starts_nothing`,
`a_removal_that_arrives_only_after_the_next_start_spares_the_child`, `a_start_finishes_a_removal_that_was_left_half_done` and `a_removal_from_two_upgrades_ago_spares_a_child_from_one_ago`.

**Cost.** A metadata write for a `PUT` of a running child, and for a `DELETE` of none. Two more fields in a program's record, which for a parent may grow to 28 KB. A parent that removes over 256 children
while one `PUT` is held up has to make that again.
