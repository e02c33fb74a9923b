# An upgrade matched by value and position

2027-01-10. Found by an independent review, which upgraded ordinary agents as their authors would.

**How it showed.** A new member of an enum turned REJECTED into APPROVED. Two fields of a named tuple that were listed in another order swapped payer and payee. A `str` was put where the new code had an enum, and a subclass's `extend` ran a second time.

**Cause.** Pickle saves members by value and tuples by position, and fills containers through their methods. All scalars counted as one type. A member of a TypeScript enum is only a number.

**Fix.** Python saves those by name, and fills containers through their bases. A scalar's type is compared with the new code's first value, and a field's with its annotation if that has changed. TypeScript sends its enums, and refuses a state that holds a value whose meaning has changed.

**Tests.** `members, fields and keys are matched by name and type` in `languages/python/carrying.py` and `languages/typescript/carrying.mjs`, `no_method_of_a_carried_object_runs_again`, and the seeded tests.

**Cost.** TypeScript cannot tell a member from a counter with the same value, so it refuses both.
