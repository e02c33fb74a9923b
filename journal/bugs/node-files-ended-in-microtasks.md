# `node:fs` emptied a link's target, closed a handle under its write, and starved timers

2027-01-09. Found by an independent review of the clients, made by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `rm("link/")` emptied the directory behind the link | It removed the children first, and only then found that the path cannot be removed. | It tries `rmdir` first, and descends only on `ENOTEMPTY`. That covers `dir/.` too. We report `ENOTDIR`, as Node's `rmSync` does, where its `promises.rm` says nothing. |
| A handle's `close` left `writeFile` with `EBADF` and the file empty | Calls of several steps took no reference. The package's `unref` also closed descriptor -1. | `fs-promises.js` holds one for each such call. |
| `writeFile(path, stream)` of 150 MiB failed the program | It gathered all, twice. | It writes each piece as it comes. As in Node.js, a source that fails now leaves part of a file. |
| A loop of `await fs.promises.…` let no timer run, and `readline` lost a file's lines after seven microtasks | The package does its work in microtasks. | Each call waits for a later task. Calls that begin together share one. |
| `handle.truncate()` threw | The package took `undefined` for the callback. | The length is 0. |
| A socket that connected again died of the old connection's `EPIPE` | A write that `destroy` had cut off was called back later. | `destroy` calls it back. |

**Two designs for the tasks were rejected.** Doing the work at once and delaying only the callback would let an upgrade save the heap between a write and the line after its `await`.
Yielding only now and then would be cheaper, but races that are plain in Node.js would become rare ones here.

**Cost.** A task for each call that is not synchronous. As in Node.js, other requests now run between a handler's `await`s on files.

The tests are in `languages/typescript/platform/completions.js`. A program needs a new build.
The case of the socket passes without the fix too, presumably since its rule is `http://`. Only the review's own script, with a `tcp://` rule, has shown that bug and its end.
