# A parent with a long name could start no child

**Found by** an independent review of the operator's tools.

**How it showed.** A program that was named by two UUIDs got a 400 for a child that was named by a third.

**Cause.** A child is listed as `PARENT.NAME`, which was shortened only if it was taken.

**Fix.** It is also shortened, and given the child's id, if it is too long. The parent goes on calling it `NAME`. That costs nothing.

**Test.** `a_childs_name_may_be_as_long_as_any_other`.
