# `driftwood dev`, and the time from an edit to a running program

2027-01-01

**The problem.** Trying a one-line change took five commands, and an independent review timed it at 15 s in TypeScript. The aim is under 5 s from a save.

**A cluster, and a fresh program.** `dev` could have wrapped `driftwood run`, and needed no cluster. But then secrets, `migrate` and the dashboard would not be
there to try, and the module is compiled either way. It could have kept the program's state, but only code written for an upgrade can hand that over. So it
deploys, deletes the program and starts another under the same name. The old one runs until the new code is deployed, so a typo costs nothing.

**Polling, by content.** inotify misses changes on folders shared with a container or a VM, and would not tell an edit from the lock files that `go` and `npm` rewrite
during a build. `dev` looks at times and lengths every 100 ms, and checksums a file if either has changed. If anything changed during a build, it builds again before it
deploys, which is the step that costs most.

## Scripts: three steps

The project's own code is a file that is run at start. The interpreter and the dependencies are a snapshot, which programs share. So most edits change about a kilobyte of a module.

1. **The build keeps the snapshot,** unless a dependency or what is used of it has changed. That took Python's from 63 CPU-seconds to 1.7, and TypeScript's from 10.7 to 0.6,
   on a loaded machine. In TypeScript the bundle is made in one piece, so that imports mean what they did, and is cut where the last dependency ends (`sdk/js/build/split.js`).
   Loading all of it at start would have given each program its own megabytes of bytecode.
2. **A deploy reuses the machine code** of the app's last module if only files differ. The controller's CPU for Python fell from 109 s to 8. The store already has that code,
   signed, where a cache would have needed a policy and a way to survive a change of leader.
3. **`dev` does not deploy such an edit at all.** After the second step it still took the times below, since 120 MB of module and 172 MB of machine code were hashed, encrypted, stored and loaded by
   every executor. In a profile, zeroing fresh pages had 27% of the samples and SHA-256 7%, and no step of ours stood out. So the program is started from the deployed module, and its
   specification has each changed file, compressed against the module's own.

| Seconds from a save: the median of three edits, on eight cores of a quiet EPYC VM | Python | TypeScript | Go |
|---|---|---|---|
| After step 2, at `c05ba9f` | 7.6, with 6.6 to deploy | 5.0, with 4.1 to deploy | 19.9, with 17.8 to deploy |
| After step 3, at `07c2b17` | 1.1 | 0.8 | not affected |

Storing files apart from code would have sped up every deploy, but changes what a module is for the store, the audit and each executor. It was not built. The price of step 3 is that
the app lags behind the program under `dev`.

A test of it found that mending a typo in Python still took half a minute, because the build that failed had thrown the snapshot away.

An edit takes the slow way if it adds a file or an import. In TypeScript it also does if it changes which parts of a dependency are used, adds a top-level name that a dependency
has too, or is in a file that is imported before some dependency.

## Go misses the aim

The template is 55 MB with OpenAI's SDK, and is compiled again for one line: about 100 CPU-seconds on a loaded machine, with at least 61% in Cranelift and 1% in our transform. With `net/http` alone it is 9 MB and 24 s.

| Option | Why it was not built |
|---|---|
| A baseline compiler for `dev` | Wasmtime says that its single-pass register allocator is not for untrusted code, and a deployer would be choosing it on a shared cluster. |
| Wasmtime's cache of compiled functions | Go's code holds addresses as constants, and an edit moves some. After one line, 72% of the code's bytes were in functions that had not changed. |

Neither would be enough. Go's own build takes 2.5 s of the 5, and a deploy that compiles nothing took 4.1 s for a smaller module. The same source runs under `go run .`, which is the quick way to try an edit.
