# Deploying a changed line: overlays

2027-01-10

**The problem.** An independent review timed a one-line change of a Python agent at 11 s to build and deploy, and found that it added 350 MB to each executor. The aims were 3 s and a few megabytes.

## Where it went

A module was the interpreter, its libraries and the project's files in one piece, named by its hash. [Reusing the machine code](edit-and-run.md) had spared only the compiler. For one changed line:

| Step | Work |
|---|---|
| Build | Three passes over the interpreter, and all the libraries' files read again |
| Controller | 97 MB uploaded, flattened and transformed; 330 MB of module and machine code hashed, encrypted and stored |
| Each executor | Both downloaded. The machine code written twice, as a cache and as the file that is mapped. The libraries' files copied into a new zygote's heap. |

## Options

| | |
|---|---|
| Give each revision the `edits` that `dev` used | They are in every program's record, so they must be tiny, and they cannot add a file. |
| Store modules as differences | The store's objects would depend on each other all the same, and executors would still rebuild and hash the whole. |
| Name the base in a new field of the spec | Archives, revisions, backups, the audit and packed sleepers each hold a module's name, and each would need the field. |
| **An overlay, whose name ends with its base's** | Whatever has the name has the dependency. `Apps` counts it in one place, and the audit, keys and backups see one more ordinary module. |

Only the last was built. The split follows from the content and not from history, so one project has one name whatever was deployed before, and an overlay never rests on another.

- **The upload is abridged.** The client sends the digest of the shared part. The app's current overlay has the digest that its base came from, so nothing new is recorded, and no team can name another's base.
  A deploy that changes nothing sends everything, because "deploy it again" is how a damaged store is repaired.
- **Each overlay has a zygote,** which maps the base's file. Handing the overlay to each worker of one zygote would have saved that process, but cost every program a copy of the project's tree.
- **A bundle's files are now slices of the mapped file.** Otherwise each of those zygotes would hold the libraries again.
- **`dev` no longer has a way of its own.** A spec's `edits` stay, since stored programs and the API have them.

## Edits that changed the base

The fast way was narrower than it looked.

- **TypeScript** kept only the bundle's last run of own files out of the snapshot. In a project of several files, most come before some dependency, and an edit to those took a minute.
  Now the dependencies are a generator, which the script resumes between its own runs. That keeps the order of evaluation, with no task in between. Moving all imports to the top would have been simpler, but a file that sets `process.env` before a library loads would break.
- **Python** saved the interpreter again for any new file or import line. Now it does only if the libraries differ, or a module is wanted that is not loaded (`sdk/python/reuse.py`).

## What it gave

Three edits of each template, at a load average of 200. [The benchmark](../benchmarks/everyday/README.md#a-changed-line) has each run.

| | Python, before | After | TypeScript, before | After |
|---|---|---|---|---|
| Build and deploy, s | 17.0 to 22.5 | 2.2 to 3.0 | 9.0 to 11.8 | 1.7 to 2.5 |
| An executor's disk, MB | 530 | 1.3 | 323 | 0.9 |
| Its zygotes and workers, mean MB | 80 | 10 | 3 | 3 |
| The store, mean MB | 331 | 1.4 | 196 | 1.0 |

The figures after include a program's own checkpoint and memory. An earlier run of Python, on a calmer machine, took 1.0 to 1.7 s.

## What is left

A change of libraries still compiles the whole interpreter, for 20 to 60 s, though only its initial memory differs. So does using a new part of a TypeScript package, or the first import of a Python module that nothing had loaded.
Wasmtime keeps code and data in one file, with private tables that point into both. Its cache of compiled functions would serve, but needs a store that the confined compiler can reach. Neither was tried.
A Python file with syntax that is newer than the author's own Python takes the slow way for every edit, since only the guest can parse it. `driftwood run` still prepares the whole module each time.
