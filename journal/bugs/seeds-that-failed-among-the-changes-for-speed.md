# Two new seeds that failed among the changes for speed

Each failed once, on a build that was never on main, and any change gives a seed another course, so neither number need show it again. About 2,000 other new seeds passed on such builds.

| Seed | What the checker said | What is known |
|---|---|---|
| 881006, `Histories` | `trace` failed as diverged | It was read on the executor with a faulty processor, which had only failed to take the program over. `trace` asks no other executor after a divergence, and should. |
| 831063 | A deletion without proof | An executor was cut off for 40 s while its data key was retired, and then dropped a file as not matching its checksum. It was not traced, so it may be the holder's fault or the checker's. |

Neither could be played again, since their builds are gone. Each led to a bug by reading: [the second try could go back to the same executor](a-reading-was-not-tried-on-another-executor.md#the-second-try-went-back), and [a key could be retired under an absent executor](a-key-was-retired-under-an-absent-executor.md).

A third was [the simulation's own fault](a-simulated-faulty-processor-shared-its-code.md).
