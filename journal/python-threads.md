# Threads for Python

2027-01-01

**The problem.** Frameworks use threads for tools, for blocking interfaces over an event loop, and for exporting traces. A program has one
native thread, since the interleaving of several could not be replayed.

| Option | |
|---|---|
| Run a pool's job inside `submit` | A prototype did. LangGraph's blocking `stream` submits a job that waits for a later one, which then never starts. |
| Queue jobs, and run them on top of whoever waits | Built first, and enough for five frameworks' quickstarts. But an exporter's loop would never give the stack back, so `Thread.start` had to fail, and a job could not wait for the event loop. |
| Threads in the runtime | They need an interpreter built for them, and a journal of every switch. |
| **A stack for each thread, switched when one waits** | Chosen. It replaces the second, which is at commit `4e7205d`. |

**The host's part is one import.** We could already suspend a stack and resume it, so `switch(here, there)` is a suspension whose frames are set
aside. It depends on nothing outside the guest and is not journaled. Dormant stacks are a field of the checkpoint. A new one is a copy of the
caller's own frame, which spares the host from knowing of any entry function.

**Python's part** is a module in WebAssembly's text format, which swaps the C stack and the interpreter's state for the thread. So
`threading.local`, context variables and the running loop are CPython's own. Locks, `SimpleQueue`, `sleep`, `poll` and blocking sockets wait through a
scheduler, and `threading`, `concurrent.futures` and AnyIO are unchanged above them. While no other thread is ready or has a deadline or a socket,
a call on a socket goes straight to the host.

**What it gives up.** Nothing preempts. A thread that spins until another sets a flag spins for ever, and one that computes holds the others up.

**What went wrong.**

- CPython 3.14.0 takes every thread to be on the main stack, so deep recursion in one ran on into the heap. We set its private limits, which are found by their values.
- That showed an older bug. 100,000 opening brackets given to `json.loads` ended any program, because [our limit on frames](stack-depth.md) came before
  Python's 1 MiB of C stack. With 512 KiB it still did, and with 384 KiB it did in one module of two. The limit became 256 KiB, where 1 MiB allowed
  2,147 recursive calls of `__getattr__`. Calls from Python to Python take no C stack. That was [not enough](bugs/python-deep-nesting-ends-the-program.md), and it is now 768 KiB.
- The threaded server of `websockets` wakes itself through `socketpair`, whose fallback listens. Pairs are now buffers that the scheduler polls.
