# Confining the compiler

2027-01-01

**The problem.** A deploy was validated, flattened, transformed and compiled inside the leading controller, under one lock.
An independent review sent a 60 KB component whose types nest 20,000 deep. It overflowed the leader's stack, the client tried the
next controller, and that died too. A module with one long function took gigabytes, and every other deploy waited for it.
The parsers and Cranelift also ran beside the key that signs code and decrypts secrets.

| Option | For | Against |
|---|---|---|
| More checks before compiling | The best messages | The transform has budgets already, and the long function is within them. We cannot list every way to make Cranelift slow. |
| A thread with a larger stack, and a timeout | Little code | A thread cannot be killed or given a memory limit. A timeout refuses honest modules on a busy machine. |
| A zygote, as for workers | Starts in under a millisecond | A process that lives for ever, to save milliseconds of a job that takes seconds. |
| **A new confined process for each step** | The kernel enforces the limits. Memory goes back when it exits. | Modules and code are copied through a socket. |

Only the last was built. The process gets `RLIMIT_CPU`, `RLIMIT_DATA` and the workers' seccomp filter before it reads a byte of
the module. It returns bare machine code. Its parent adds the module's hash and the signature, so a compiler that has been taken over
can spoil only the module that did it. A controller runs four at a time, and one for any one module.

**The limits grow with the input,** since one that suits a 118 MB module would let a small one run for twenty minutes: 60 s and
2 GiB, plus 10 s and 64 MiB for each MiB. These are from one run of a debug build, with 16 threads, at a load average above 200:

| Generating code for | CPU time, and its limit | Memory, and its limit | Result |
|---|---|---|---|
| A Python component of 22 MB | 43 of 380 s | 1,492 of 4,121 MiB | deployed |
| A Go module of 12 MB | 29 of 260 s | 562 of 3,371 MiB | deployed |
| One function of 50,000 calls, 350 KB | 2 of 80 s | all 2,197 MiB | refused after 2 s |

Preparing either of the first two took under 2 s and 300 MiB. The largest module in [the benchmarks](benchmarks-up-to-0.3.0.md) took
151 s, and would be allowed about 1,200. Its memory has not been measured.

**Saying why it died.** Rust aborts in the same way when the heap or the stack runs out, so the parent reads the start of the process's
stderr. The CPU limit has a signal of its own.

**What remains.** Four different slow modules at once hold up other deploys until one runs out of time. `driftwood run` compiles in
its own process, where a module can harm only whoever ran it.
