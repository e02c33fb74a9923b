"""Hands a program's top-level variables to new code, as that code's `[upgrade]` says.

`give` runs in the old code and `take` in the new. Each returns an HTTP status and a body. The state is a line of
findings, a line that lists the variables, and their pickles. **Later releases must read it.** One more pickle says
how they started and which fields their classes have. Code of 0.5.0 neither writes nor reads that one.
crates/protocol/src/plan.rs has the plan, and dry_run.rs beside it the findings.
"""

import types

from .giving import give
from .project import Project
from .taking import take

__all__ = ["give", "serves_state", "take"]


def serves_state(main: types.ModuleType) -> bool:
    """Whether the program's own server has routes for the hand-over."""
    try:
        return any(it.serves_state for it in Project(main).sources.values())
    except Exception:
        # From here it would end the program's server. `give` meets it again, and refuses.
        return False
