# From an edit in Python to a deploy

2027-01-01

A one-line change took 15 s to build and deploy, because everything was done again. Yet the project's own code is not in the saved interpreter: it is a
file, which is run when the program starts. So two results are now reused.

- **The interpreter,** unless a dependency, the set of source files or an import at the top of one has changed.
- **The machine code.** An artifact records a digest of its module without the files, and the compiler is handed the app's last artifact. A cache in the
  controller would have needed hundreds of megabytes, a policy for eviction and a way to survive a change of leader. The store has the artifact already, and it is signed.

These are for the template, with a debug binary and two executors, on a shared machine with a load average of 100 to 200. CPU is in seconds.

| | First time | Each of three edits |
|---|---|---|
| `build`, elapsed | 78 s | 2.1 to 4.1 s |
| `build`, CPU | 63 | 1.6 to 1.8 |
| `deploy`, elapsed | 35 s | 9.1 to 10.2 s |
| The controller's CPU | 109 | 7.4 to 8.7 |
| Both executors' CPU | 12 | 8.4 to 8.9 |

The aim of 5 s in all is not met here, and a release binary on an idle machine has not been timed. Real pydantic made everything larger. An edit still uploads 95 MB,
flattens and transforms it, and hashes and stores a module of 116 MB and an artifact of 163 MB, which every executor fetches and verifies. How the time divides among those
was not measured. To do better, the project's files would have to be stored and sent apart from the code and the libraries, which is a change to what a module is.
