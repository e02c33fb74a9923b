"""`for await` over `readline` reads a whole file into memory while the loop waits at its first line.

Node.js reads about 10 MB of this one ahead.

Takes about 40 s.
"""

import subprocess
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

MAIN = r"""
import fs from "node:fs";
import readline from "node:readline";

const megabyte = Buffer.from(("x".repeat(9999) + "\n").repeat(100));
for (let i = 0; i < 40; i++) fs.appendFileSync("/workspace/lines", megabyte);
const input = fs.createReadStream("/workspace/lines");
for await (const _ of readline.createInterface({ input })) {
  await new Promise((go) => setTimeout(go, 15000));
  console.log(input.bytesRead);
  process.exit(0);
}
"""

project = Path(WORK, "reader")
project.mkdir()
(project / "main.js").write_text(MAIN)
manifest = 'name = "app"\nmodule = "app.wasm"\n[workspace]\nsize = "1GiB"\n'
(project / "driftwood.toml").write_text(manifest)
subprocess.check_call([BIN, "build", project])
ahead_mb = int(subprocess.check_output([BIN, "run", project], text=True)) // 10**6
if ahead_mb > 20:
    broken(f"it read {ahead_mb} MB of 40 ahead")
held(f"it read {ahead_mb} MB ahead")
