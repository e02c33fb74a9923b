# A rollback of a leak went one program at a time

2027-01-10. Found by an independent review.

**How it showed.** With every executor 80% full, a rollback took one program of the whole cluster at a time.

**Cause.** An executor that was short of memory got no places in any rollout, though the bad release may be what has filled it.

**Fix.** A rollback gets all four places up to 95%, where an executor begins to stop programs, and one above that.

**Tests.** `a_rollback_goes_at_full_pace_on_executors_that_the_bad_code_has_filled`.

**Cost.** Each place takes a second worker for a moment, on an executor that has little room.
