"""Steps five rigs through the switches of `knobs.rs`, at twice their capacity: variants.py 'a=1;b=2'."""

import json
import os
import subprocess
import sys
from pathlib import Path

RIGS = [("go", "http", ""), ("go", "http", "600000"), ("go", "ws", ""), ("python", "http", ""), ("python", "ws", "")]
if sys.argv[1] == "rig":
    steps = sys.argv.pop(2) if os.getpid() == 1 else sys.argv.pop(2)
    sys.argv.pop(1)
    from overload import scenarios

    def sweep(self):
        self.offer(2)
        for knobs in steps.split(";"):
            Path(os.environ["DW_KNOBS"]).write_text(knobs)
            self.run.phase("settling", 4)
            self.run.phases.pop()
            self.run.phase(knobs, 15)
        return lambda _: {}

    scenarios.MODES["sweep"] = sweep
    import overload.__main__  # noqa: F401
else:
    runs = []
    for n, (agent, transport, sleep) in enumerate(RIGS):
        size = "--capacity 100 --programs 1600" if agent == "go" else "--capacity 28 --programs 500"
        line = f"taskset -c {6 * n}-{6 * n + 5} python3 -m overload.variants rig {sys.argv[1]} sweep --agent {agent} --transport {transport} {size} --out /tmp/{n}.json"
        env = os.environ | {"DW_KNOBS": f"/tmp/{n}.knobs"} | ({"DRIFTWOOD_SLEEP_AFTER_MS": sleep} if sleep else {})
        Path(f"/tmp/{n}.json").unlink(missing_ok=True)
        runs.append(subprocess.Popen(line.split(), env=env, stdout=open(f"/tmp/{n}.log", "w"), stderr=subprocess.STDOUT))
    for n, run in enumerate(runs):
        run.wait()
        if not Path(f"/tmp/{n}.json").exists():
            print(Path(f"/tmp/{n}.log").read_text()[-300:])
            continue
        it = json.loads(Path(f"/tmp/{n}.json").read_text())
        rows = it["rows"]
        print(RIGS[n], it["broken"], f"files {rows[-1]['files_gb']:.0f} free {min(r['available_gb'] for r in rows):.0f} shared {rows[-1]['busy']['shared']:.2f}")
        print(" | ".join(f"{r['good']:.0f} {r['tokens'] / 1e3:.1f}k {r['p50_ms']:.0f}/{r['p99_ms']:.0f}" for r in rows))
