"""`quota set` is accepted until the cluster's settings no longer fit in a commit. `cordon` and `drain` then hang.

Steps: quotas are set for about 6,300 apps with long names, as a service with an app for each customer would. No fault.
Promise: 14 and 26.
Expected: a refusal, as for too many tokens or secrets, and a cluster that goes on. Got: `status` says "this is a bug",
and `cordon` waits without end. `drain`, `forget` and backups wait for the same record.
Cause: `set_quota` (controller/src/cluster/settings.rs) has no limit, and quotas outlive their apps.
--control: 100 quotas.
"""

from concurrent.futures import ThreadPoolExecutor

import lib
from _common import CONTROL, call, run

with lib.Cluster() as c, ThreadPoolExecutor(100) as pool:
    info, count = c.info(), 0

    def put(n):
        return call(
            f"{info['api']}/v1/quotas/{f'customer-{n}-'.ljust(100, 'x')}",
            "PUT",
            '{"programs": 1000, "memory_bytes": 1099511627776}',
            {"Authorization": f"Bearer {info['token']}"},
        )

    while count < (100 if CONTROL else 12_000):
        answers = set(pool.map(put, range(count, count := count + 100)))
        if answers != {(204, "")}:
            break
    lib.say(count, answers, c.js("status")["problems"])
    code, text = run(c, "cordon", "executor-0", timeout=30)
    if code != 0:
        lib.broken(f"after {count} quotas, `cordon` gave {text}")
    lib.held(f"after {count} quotas, `cordon` works")
