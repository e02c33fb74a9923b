"""A guest that overflows the native stack is retried for ever.

Promise 13: a guest that traps is `failed`, and is not retried for ever. docs/programs.md: past the
limit on the call stack "the program fails, at the same call on any machine".

The module recurses without end. Its function has one local, but uses the same 300 products before
and after its call, and the compiler keeps them all in the native frame. So the native stack (256
MiB) runs out before the count of values does. That is taken for a fault of the machine, and the
program is offered to one executor after another, for ever. Each try touches 256 MiB that the
manifest's `memory` (1 MiB here) does not count.

What shows: after 60 s the program is not `failed`, and its epoch keeps rising.

Takes about 60 s.
"""

import wasmtime

from support.cluster import Cluster
from support.paths import WORK
from support.verdict import broken, held, say
from support.waiting import until

product = "(i64.store offset={at} (i32.const 0) (i64.mul (local.get 0) (i64.xor (local.get 0) (i64.const {k}))))"


def products(base):
    return "".join(product.format(at=base + 8 * i, k=7919 * i + 3) for i in range(300))


module = f"{WORK}/deep.wasm"
with open(module, "wb") as file:
    file.write(
        wasmtime.wat2wasm(f"""(module (memory (export "memory") 1)
      (func $f (param i64) {products(0)} (call $f (i64.add (local.get 0) (i64.const 1))) {products(4096)})
      (func (export "_start") (call $f (i64.const 0))))""")
    )

with Cluster() as c:
    c.deploy("deep", module, 'memory = "1MiB"')
    say(c.cli("start", "deep", "--name", "p", check=False, timeout=20).splitlines()[0])
    failed = until(lambda: c.inspect("p")["state"] == "failed", 60, 1)
    program = c.inspect("p")
    problems = c.problems()
    say(problems)
if failed:
    held(f"it failed, in epoch {program['epoch']}")
broken(f"after 60 s it is {program['state']}, in epoch {program['epoch']}")
