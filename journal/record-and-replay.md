# Where the boundary of record and replay lies

## The problem

Everything nondeterministic must be journaled before the guest sees it, eight million events a second. A Go
harness makes 9.5 host calls for each event that it relays (`benches/streaming.rs`), mostly to read the clock
and to poll. And a checkpoint, a sleep or the end of a time slice may fall anywhere, so none of them may change
what the journal has to say.

## Results, or arrivals

The usual design journals each call's result. That is 9.5 records an event, each WASI version needs its own
format, and the host's buffers and offsets must be rebuilt from results during replay. We did not build it.

We journal *arrivals* instead: bytes, ends, acknowledgements, routes, time. Each is keyed by the number of host
calls that the guest had finished. The host is plain data with no access to anything, so reads, write counts and
readiness follow from it, and replay runs the very same code as life. `Recorder::admit` is the only way in.

The rule that makes this hold: **a call that blocks changes nothing, and is attempted again from its start.** So
it cannot matter how often it was attempted, or whether the guest was unwound in between, and a sleeping
program can tell whether an input is worth waking for.

A 187-byte event costs 218 bytes of journal, chunk framing, clock and acknowledgements included, and 1.04 chunks.

## Time

- **Readings.** The guest's clock catches up when it wakes, and when it asks and the clock is over 100 µs old.
  Between those it gains a nanosecond a reading, so it never overtakes the real one. With no allowance for age,
  the same benchmark wrote 237.5 bytes an event instead of 218.0. That is modest; the stronger reason is strict
  mode, where each record is a sync.
- **Timeouts.** Counted from a clock that lags, they would fire early. Counted from "the first attempt", they
  would make attempts visible. So a call that blocks with a timeout writes a small record of the true time. It
  also keeps an hour's sleep from starting over at each move.
- **Entropy** is a ChaCha20 key in each incarnation's first record, so draws are free.

## Catching a divergence

A chunk carries a digest of every call's name, arguments and errno, and of every byte written. Its checksum is
seeded with the previous chunk's, so one that is damaged, missing, repeated or another program's is refused
*before* the guest runs on it. A replay that blocks, exits or traps short of the chunk's last call has diverged.

One that spins is harder, because an honest guest may compute for minutes. Fuel would be exact, but an earlier
prototype measured it at 1.11 to 1.50 times the run time. So at first a chunk said how many time slices the guest had used,
and replay allowed 16 times that and 2,000 more. That revoked faithful replays, and [is gone](no-verdict-by-the-clock.md).
The module now [counts its own steps](bugs/diverged-replay-loops-for-ever.md), and a chunk says how many it took.

## What differs between machines

NaN bits and relaxed SIMD are pinned. Passing the memory limit is a trap, and a refusal by the operating system is the
machine's fault: the guest sees neither. The native stack was a gap, until the module [counted its own frames](stack-depth.md).

## Evidence

- A Go and a C program, blocked up to 1,000 calls deep, move to a new process at each blocking call, and end with
  the output and memory hash of the *untransformed* module replaying their journal. Rust was not tried: the
  machine had no Wasm target for it.
- Most scenarios for sockets and effects run four times: undisturbed, and crashed, moved or put to sleep after
  every step.
- Go's own tests, with `-short`, while checkpointed, restored and replayed at random. We exclude none.

| Package | Passed | Restores, in one run | Skipped themselves |
|---|---|---|---|
| `encoding/json` | 593 | 22 | none |
| `context` | 69 | 9 | none |
| `sync` | 59 | 14 | 2: need a subprocess |
| `time` | 417 | 55 | 8: seven for `-short`, one needs `/dev/zero` |
| `os` | 1,422 | 35 | 199: what Go does not support on WASI (absolute link targets, modes, owners, pipes, subprocesses), and a few for `-short`, `$HOME`, `/proc` or another system |

`os` failed at first because we had no `/dev/null`. The test itself had a flaw too: it could crash a guest again
and again inside one long computation, and on an overloaded machine ran for ten minutes without finishing. It
now crashes at most once for each checkpoint.

## Speed, and what did not help

Replay runs about 100 times faster than life on an overloaded 32-core VM, from 77 to 122
([benchmarks](benchmarks-up-to-0.3.0.md#one-program-without-a-cluster)). We had expected the host's boxed futures to
matter. In a profile the runtime, Wasmtime and the streams together had under 5% of the samples, and the guest's
own code 61%. Engine settings made no difference that we could see through the noise. Seven simultaneous rounds,
with the host in a debug build, in µs an event:

| | Best | Median | Worst |
|---|---|---|---|
| As shipped | 42.5 | 51.7 | 71.3 |
| Tables initialised eagerly | 44.5 | 51.2 | 59.4 |
| Cranelift's inlining | 44.6 | 50.0 | 62.2 |
| No epoch interruption | 40.1 | 47.9 | 57.4 |
