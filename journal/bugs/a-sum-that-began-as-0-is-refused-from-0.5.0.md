# A sum that began as `0` is refused in its first upgrade from 0.5.0

2027-01-10. Found by an independent review of [the two rules](../state-is-what-has-changed.md).

**How it showed.** A Python program that 0.5.0 built has `spent = 0` and `spent += 0.5`. Its upgrade is refused, though the edit leaves that alone. Nothing is lost.

**Cause.** That code says nothing of its start, so a `float` where the new code has an `int` may be an edit of the type.

**Fix.** None, since to accept it would be a guess. Begin the sum as `0.0` in the new code.
