# A stack that overflows at the same call everywhere

2027-01-01

## The problem

A guest overflowed when it had used 16 MiB of native stack. But a capture empties that stack, and only the innermost 128
frames [go back on it](continuations.md#depth). An independent review had a guest recurse 200,000 calls deep, wait, and go
200,000 deeper. With a capture during the wait it worked. Replayed without one it overflowed, and the program was lost.
Native frames also differ between processors and compilers, and a second limit, on saved frames, applied only at a capture.

## Options

| Option | Why not, or why |
|---|---|
| Journal where captures fell | Leaves processors and compilers, and ties replay to the checkpoint policy. |
| Give replay a larger stack than the recording | Whether a live guest fails would still be luck. |
| Count every frame in the module | Deterministic, but every call pays. |
| **Count enough frames to bound the rest** | As deterministic, and far fewer calls pay. |

A frame's size is now its function's locals and operands, plus four, and the limit is 4 Mi such values. One function on each
cycle of calls is counted, and so is each that makes an indirect call. It pays ahead for the uncounted frames that can follow
it, up to a bound. The sum is a global, saved like any other, so capturing and resuming need no arithmetic.

## What it costs

The JSON guests of `crates/continuation/benches`, against the same transform with no counting. Instructions are by Cachegrind,
over three rounds. CPU time is the range of three runs of 60 rounds taken in turn, on a VM with a load average of over 200.

| Bound on uncounted values | Go: functions counted, of 2,109 | Instructions | CPU | QuickJS: of 1,243 | Instructions | CPU |
|---|---|---|---|---|---|---|
| 0: count them all | 2,109 | 1.055 | 1.03–1.06 | 1,243 | 1.039 | 1.02–1.04 |
| **64** | 550 | **1.013** | 1.00–1.03 | 455 | **1.019** | 1.01–1.02 |
| 128 | 457 | 1.009 | 1.04 | 302 | 1.016 | 1.00 |
| 256 | 282 | 1.006 | 1.00–1.02 | 263 | 1.015 | 1.00–1.01 |
| 512 | 254 | 1.006 | 1.00–1.02 | 263 | 1.015 | 1.00–1.01 |

Go's 1.04 at 128 repeated in all three runs, with fewer instructions than at 64; we put it down to code layout. The bound is
also what each indirect call is charged, so 256 would allow only 15,000 of them to nest, and 64 allows some 55,000. We chose depth
over the last half percent: an encoder that recurses through interfaces makes several such calls for each level of a user's JSON.

The first version treated a call to any function with a tail call as an indirect one. [Our rewrite of Go](go-control-flow.md)
makes its panics tail calls, so 1,616 functions were counted whatever the bound, for 3.7% more instructions. Direct tail calls are now followed.

## The native stack

It is now 256 MiB of address space, or 64 bytes for each value, of which the widest takes 16. Only touched pages cost memory, but
a machine that forbids overcommit counts it all.

We cannot prove that this is enough, because Cranelift promises nothing about its frames, and a contrived function can keep more
values alive than it has locals. Such a guest [traps](bugs/native-stack-overflow-is-retried-for-ever.md) when the native stack runs out,
though not at the same call everywhere.

## Other hidden inputs

| | Finding |
|---|---|
| `memory.grow` and `table.grow` | The guest sees a refusal only at its module's own maximum. The manifest's limit is a trap, and the system's refusal is the machine's fault. |
| NaN bits, relaxed SIMD | Pinned by the engine's settings. |
| Limits on saved frames | Removed. The count includes the slots that a frame takes when saved, so it bounds those too. |
| Slices | Their count was [in the journal](no-verdict-by-the-clock.md) and in checkpoints, and is gone from both. |
| Hash maps, buffers' capacities and floats in the host | We searched for each. None decides what a guest sees. |
