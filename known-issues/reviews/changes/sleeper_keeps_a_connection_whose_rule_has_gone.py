"""`upgrade` takes an egress rule away from a sleeper, and succeeds, but the connection under that rule stays open and the program is never told.

Steps: no faults. A program opens a raw connection and falls asleep. The operator deploys the app without that rule, and runs `upgrade`.
Promise: 13a, 26 and 68. "A connection or an effect whose rule has gone fails", and a command returns only once it is so.
Expected: the server sees its connection end, and the program gets an error, as happens at once if it is awake.
Got: nothing happens until something else wakes the program. One that waits on that connection, to move to the address in its new rule, waits for ever.
Cause: the next incarnation adopts the sleeper as it is. `is_needed` (crates/executor/src/incarnation/machine/permit.rs) does not compare its streams with
the new rules, and only `go_live` journals those.
--control: the program is awake.
"""

import socket

import lib
from _common import CONTROL, build, start, state_of

module, database = build(), socket.create_server(("127.0.0.1", 0))
address = f"127.0.0.1:{database.getsockname()[1]}"
with lib.Cluster(env={"DRIFTWOOD_SLEEP_AFTER_MS": "3000"}) as c:
    c.deploy("app", module, f'[[egress]]\nto = "tcp://{address}"')
    url = start(c, "app", "p")
    c.deploy("app", module)
    lib.get(f"{url}/subscribe?{address}")
    connection, _ = database.accept()
    if not CONTROL and not lib.until(lambda: state_of(c, "p") == "sleeping", 60):
        lib.unsure("it does not fall asleep")
    lib.say(c.dw("upgrade", "p", check=False))
    connection.settimeout(35)
    try:
        connection.recv(1)
    except TimeoutError:
        lib.broken(
            f"35 s after the upgrade the connection is open, and `inspect` lists {[it['to'] for it in c.prog('p')['streams']]}"
        )
    except OSError:
        pass
    lib.held("the connection has ended")
