"""`inspect` prints what a failed program wrote as it is, escape sequences included.

Promise 13: a guest can harm only itself. With these it can rewrite what the operator sees.

Steps: a program writes the sequence that clears a terminal, and traps. The operator inspects it.

Takes about 10 s.
"""

import wasmtime

from support.cluster import Cluster
from support.paths import WORK
from support.verdict import broken, held, say, unsure
from support.waiting import until

GUEST = r"""(module
  (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "\10\00\00\00\0a\00\00\00")
  (data (i32.const 16) "\1b[2Jhello\n")
  (func $"\1b[2J" (export "_start")
    (drop (call $write (i32.const 2) (i32.const 0) (i32.const 1) (i32.const 8)))
    unreachable))"""

module = f"{WORK}/escapes.wasm"
with open(module, "wb") as file:
    file.write(wasmtime.wat2wasm(GUEST))

with Cluster("--executors", 1, "--anchors", 1) as c:
    c.deploy("app", module)
    c.cli("start", "app", "--name", "p", check=False)
    if not until(lambda: c.states()["p"] == "failed", 60):
        unsure("the program did not fail")
    shown = c.cli("inspect", "p")
say(repr(shown))
if "\x1b[2J" in shown:
    broken("`inspect` printed the sequence that clears the screen")
held("`inspect` printed no escape of the guest's")
