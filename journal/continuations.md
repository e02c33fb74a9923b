# Saving a call stack

## The problem

A harness is nearly always blocked in a host call, and its locals and return addresses are on a native stack
that Wasmtime can neither show nor rebuild. The module itself has to be able to write its stack out and read it
back. We allowed that 10% of run time, before a resume and after one.

Unless marked otherwise, the figures are CPU time against the untransformed module, from
`crates/continuation/benches` on a shared 32-core VM with a load average of 30 to 140. The last runs are in
[docs/benchmarks.md](benchmarks-up-to-0.3.0.md#continuations).

## Which transform

From prototypes that preceded this repository, on a different JSON workload:

| | Go | QuickJS | CPython | |
|---|---|---|---|---|
| Binaryen's Asyncify | 1.70 | 1.77 | 1.13 | 86 s on a large Go module; no tail calls or references |
| Unwinding by exception | 1.30 | 1.14 | 1.34 | |
| **A flag test after each call** | 1.07 | 1.03 | 1.06 | the way back in was not timed |

Asyncify is slow because one body serves both to run and to rewind. We test a flag after each *site*, a call that
can reach a suspending import, and keep rewinding in a separate *resume copy* of the function. Testing only in
functions that were seen on a blocked stack would be nearly free, and so would leaning on Go's own unwinding, but
the first is unsound and the second ties us to one compiler's internals.

## Where frames go

The plan was a second linear memory. We send frames to the host instead, through a few dozen globals. A second
memory costs each instance a reservation and, after its first checkpoint, a dirty page; it cannot hold a function
reference; and a memory limiter cannot tell it from the guest's. The globals number 34 for Go and 66 for QuickJS,
and a whole unwind, capture, restore and rewind takes 25 and 84 µs. We did not build the other way.

For the same reason there is no table of resume copies, which would need an entry for each in every instance. A
`br_table` of tail calls picks the copy.

## The copy was slow

The untimed part turned out to be the problem. An interpreter's main loop never returns, so after one
checkpoint it runs in the copy for ever. With epochs and NaN canonicalisation on, as in production:

| QuickJS on JSON | Transformed | After a resume | |
|---|---|---|---|
| The copy enters its loops in the middle | 1.09 | **1.46** | commit `5c1bb08`; 1.87 on pure bytecode |
| Loops peeled | 1.09 | 1.12 | |
| … with separate saving code for each site | 1.13 | 1.13 | |
| … with saving code shared in a trie, and hinted cold | **1.08–1.10** | **1.11–1.12** | kept, commit `d527ad0` |
| … with the site's number set only on the cold path | 1.05 | 1.12 | no better after a resume |
| … with a dummy edge that moves the saving code out of loops | 1.14 | 1.11 | worse on all four builds before a resume |

Entering a loop in the middle gives every live variable a second source at every site, and our guess was that
hundreds of such joins defeat the register allocator. Peeling removes them, and the loss went with them: the copy
finishes the interrupted iteration, and then falls into a second, plain version of the loop.

Go's loops are not peeled. Each Go function is already one loop around a `br_table`, its copies were no slower
(1.01), and peeling them took the large module from 151 to 203 CPU-seconds to compile. That loop has since been
[taken apart](go-control-flow.md).

A wrong guess: that hinting the flag's `if` would move the saving code out of the way. The disassembly showed it
in the middle of the interpreter, because a hint marks only the branch's direct target.

**We miss 1.10 by one or two points** for QuickJS after a resume. In the profile most of the loss is in the
interpreter function, and there it comes from register allocation rather than from flag tests: in the transformed
version even the memory's base address is reloaded for each bytecode. That is close to luck. The same source gives
1.03–1.05 when built to dispatch with a `switch`, 1.08 at `-Os`, and 1.04 without inlining. On a loop of nothing but
cheap bytecodes the ratio runs from 0.90 to 1.33 with engine settings alone. We stopped rather than tune to one
binary. Not tried: giving each peeled loop a function of its own.

## Depth

The first version rebuilt the whole native stack, outermost frame first, so that backtraces stayed whole and
recursion stayed bounded. Then the fuzzer found a stack that overflowed while being rebuilt. A copy's frame is
larger than its original's: 4,096 bytes against 704 for QuickJS's interpreter (528 untransformed). A guest deep in
recursion would have been killed by its first checkpoint.

Since `7c5b6d5` only the innermost 128 frames go back on the stack, and the rest wait in the host until those
return. The price was that a guest which was checkpointed often could recurse deeper than one that was not. We thought
that harmless, since a guest cannot catch an overflow. [It was not](stack-depth.md).

## What is refused

Threads cannot be replayed. GC objects live in a heap that Wasmtime does not expose, and typed function references
bring locals with no default value, which a copy cannot start with. Exceptions were refused too, until they were
[lowered](exceptions.md). Each refusal
names the feature and a remedy. A module built to make the transform quadratic is refused too.

## How we know it is right

- **The specification's tests** run twice: transformed, and again with a suspending call scattered before up to
  half of all instructions. 85,166 directives pass each time, the second time through 157,077 suspensions. The
  547 that need a refused feature are listed in `tests/transform/spec/skipped.txt`, and the test fails if that
  list changes.
- **A differential fuzzer** runs `wasm-smith` modules untransformed, transformed, resumed in place, and moved to
  a fresh instance through bytes. `make test` runs 400 seeds. One long run, of 20,000 seeds and 1.3 million
  moves, found no difference. Two earlier ones were cut short: by the overflow above, and by a probe of ours that
  made a generated loop endless.

The fuzzer passed at its first run, which was suspicious, so we planted bugs. Of five, it found two. It missed wrong
liveness around loops, tables that were not restored, and indirect calls that were not instrumented: random code
seldom uses what it computes, and the first runaway loop spent the fuel of every later call. With probes that read
locals, write tables and route calls through a table, and fresh fuel for each call, it finds all five.
