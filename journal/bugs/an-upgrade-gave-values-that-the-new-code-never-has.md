# An upgrade gave values that the new code never has

**Found by** an independent review, with no fault. Each upgrade succeeded.

| How it showed | The cause | Now |
|---|---|---|
| The new code begins `plan = BASIC`, and `BASIC` got the user's own plan. | A place that the program had rebound was filled unless the *old* code's first object had other holders. | The carried object takes the place if the first one has other holders in either code. |
| Every kept guest got `may_pay = True`, though `Guest` passes `False` to its base. `tags=None`, which the constructor replaces, was given too. | A parameter stood for its default. | It does so only if no subclass may pass it, and the constructor does not assign it. Otherwise the upgrade is refused by name. |
| In Python, a new `total` got its dataclass's 0, though `__post_init__` computes it. | The declared default came first. | What a constructor always sets has no default. |
| In Python, a field became a property over `_balance`, and every balance read 0. | `self.balance = …` was taken for a field in both codes. | A stored field that is now a property must still read as it was stored. |

A caller that passes the parameter, as in `Account(may_pay=False)`, is not looked for. Nothing says which call made a kept object, and the manual says that it gets the default.

**The tests** are in `carrying.py` and `carrying.mjs`, under `crates/driftwood/tests/languages`.
