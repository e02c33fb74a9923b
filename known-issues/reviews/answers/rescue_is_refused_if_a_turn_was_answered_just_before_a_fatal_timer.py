"""A failed program's state is out of reach if every fork that has its last answered turn fails at once.

Steps: no faults. A timer from the program's start is fatal after 12 s. A user leaves a note five times a second until then. `fork`.
New code that fails soon after its takeover, and has answered a user by then, is the same case.
--control: the user leaves no note in the last seconds.
"""

import time

from _kit import CONTROL, await_failure, bot, cluster, env, fork, lib, notes, start, state_of

module = bot()
with cluster() as c:
    c.deploy("app", module, env(JOB="nonsense:", JOB_AFTER_MS=12000, JOB_CALLS=1))
    url, answered = start(c, "app", "p"), 0
    while not (CONTROL and answered == 3) and lib.get(f"{url}/note?n") == str(answered + 1):
        answered += 1
        time.sleep(0.2)
    await_failure(c, "p")
    lib.say(fork(c, "p", "rescue"))
    state_of(c, "rescue") or lib.broken("the rescue is refused")
    got = len(notes(c, "rescue"))
    (lib.held if got >= answered else lib.broken)(f"the rescue has {got} of {answered} notes")
