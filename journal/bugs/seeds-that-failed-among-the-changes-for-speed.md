# Two new seeds that failed among the changes for speed

Both are open. Each failed once, on a build that was never on main, and any change gives a seed another course, so neither number need show it again. About 2,000 other new seeds passed on such builds.

| Seed | What the checker said | What is known |
|---|---|---|
| 881006, `Histories` | `trace` failed as diverged | It was read on the executor with a faulty processor, which had only failed to take the program over. `trace` asks no other executor after a divergence, and should. |
| 831063 | A deletion without proof | An executor was cut off for 40 s while its data key was retired, and then dropped a file as not matching its checksum. It was not traced, so it may be the holder's fault or the checker's. |

A third was [the simulation's own fault](a-simulated-faulty-processor-shared-its-code.md).
