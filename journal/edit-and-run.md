# `driftwood dev`, and where an edit's time goes

2027-01-01

**The problem.** Trying a one-line change took five commands, and an independent review timed it at 15 s in TypeScript. The aim is under 5 s from a save.

**A cluster, and a fresh program.** `dev` could have wrapped `driftwood run`, and needed no cluster. But then secrets, `migrate` and the dashboard would not be
there to try, and the module is compiled either way. It could have kept the program's state, but only code written for an upgrade can hand that over. So it
deploys, deletes the program and starts another under the same name. The old one runs until the new code is deployed, so a typo costs nothing.

**Polling, by content.** inotify misses changes on folders shared with a container or a VM, and would not tell an edit from the lock files that `go` and `npm` rewrite
during a build. `dev` looks at times and lengths every 100 ms, and checksums a file if either has changed. If anything changed during a build, it builds again before it
deploys, which is the step that costs most.

**Where the time goes,** in CPU seconds, for a line added to `main.go`. The nodes were a release build. The machine's load average was near 300 on 32 cores, so wall times
mean nothing, and these are probably high too.

| | The template, with OpenAI's SDK (3 edits) | `net/http` alone (1 edit) |
|---|---|---|
| Module | 54.5 MB | 9.3 MB |
| `build` | 3.2 | 1.0 |
| `deploy`, in the controller | 102 to 106 | 24 |
| `deploy`, in the executors together | 3.6 to 4.8 | 1.1 |
| `stop`, `rm` and `start` | under 0.1 | under 0.1 |

Noticing the save adds 100 to 200 ms of waiting. In a profile of the controller, Cranelift and its register allocator had at least 61% of the samples, and functions of our own
transform 1%. Most of the rest was allocation, copying, the kernel and Wasmtime.

**So the aim is missed for the template.** Compiling is parallel, but even 32 idle cores would need over 3 s for it, and 8 cores 13 s, before the build and the serial parts. The whole module
is compiled again for one line. Neither remedy has been tried: a cheaper compiler setting for `dev`, or a cache of compiled functions, which Go may defeat, since its code holds the addresses
of data as constants and an edit moves them.
