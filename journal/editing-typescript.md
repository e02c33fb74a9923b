# A one-line edit in TypeScript

2027-01-01

An independent review waited 8 s to build and 7 s to deploy after changing one line. Figures below are for the template, from a
build with the test profile, on a 32-core machine with a load average of 80 to 400. Only the CPU times mean much.

**The build** spent 7 of its 10.7 s splicing our imports into the engine, and about 2 more wrapping the result as a component. Neither
depends on the project. Both are now done once for each version of the SDK, and a project's memory is put into a copy of the empty
project's component. `npm install` runs only when its files have changed.

**The deploy** spent 80 of its 83 s of CPU compiling the same engine again, because the module's memory had changed.

| Option | |
|---|---|
| Wasmtime's cache of compiled functions | Not tried. It would still translate every function, and the cache would have to be kept and trusted somewhere. |
| Load the whole bundle from a file at start | The module's code would never change, but each program would have its own copy of megabytes of source and bytecode. |
| **Dependencies in the snapshot, the project's own code in a file** | Programs share what is large, and an edit changes about a kilobyte at the end of the module. |

The bundle is still made in one piece, so imports mean what they did, and is cut where the last dependency ends (`sdk/js/build/split.js`).

| After an edit | CPU |
|---|---|
| Build, with a new snapshot | 3.3 s |
| Build, keeping the snapshot | 0.5 to 0.6 s, mostly starting Node.js and bundling |
| Deploy, compiling | 83 s |
| Deploy of a module whose machine code is in the store | 3.2 s, to receive, transform, hash and store 34 MB |

The last row is the least that a deploy can cost when it reuses the machine code of the app's last module. With that reuse, and
at a load average of 50 to 65, three edits took 0.8 to 0.9 s to build and 4.6 to 4.8 s to deploy, where the first deploy took 19.6 s.
**So the aim of 5 s in all is missed by about half a second.** What remains is in the deploy, which handles the whole module and its
machine code again for a change of a kilobyte. It has not been profiled further, nor timed with a release build on a quiet machine.

An edit still takes the slow way if it changes which parts of a dependency are used, adds a file, adds a top-level name that a
dependency also has, or is in a file that is imported before some dependency.

The snapshot also holds what the engine's parser left behind, which is several times the source. All five frameworks in one bundle,
24 MB before it was minified, made a component of 223 MB. Zeroing that was not tried: Wasmtime shares a memory image of over 128 MiB only if it is dense.
