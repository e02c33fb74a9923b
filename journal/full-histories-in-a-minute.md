# Giving a benchmark's programs full histories

**The problem.** A point takes 16 s of computing, so a busy agent in Go has its 64 after about twelve hours. Every benchmark of failovers ran for minutes, and so measured programs with one point or none.
The way to more had to use only the product's own settings and commands, and to work with 0.5.0 too.

| Option | Verdict |
|---|---|
| Upgrade each program 64 times | Each is a hand-over, a new heap in the store, and a way back that is kept for a day. An independent review took 15 minutes for 800 tiny programs. The relay in C has no handlers. |
| A short `keep`, or a small `size` | Either closes a point sooner, but then only eight or nine are kept. |
| Write records and objects directly, or restore a backup | It ties the rig to a format that was being changed, and programs' environments name the ports of the lab that started them. |
| **A new revision for each checkpoint** | Chosen. A point is of one revision, and a program has the newest with its code and limits. So a deploy that changes only `[lifetime]` makes the next checkpoint begin a point, and touches no program. |

Only `--checkpoint-after-ms` brings checkpoints sooner than 2 s apart, and it cannot be changed while an executor runs. So programs start in a *nursery* of executors that have it, and then move to those with the defaults.
The nursery is one rack, so their standbys are outside it and keep their copies.

**A wrong guess.** We took deploys for free. One of Go's 13 MB took 1.8 s in a dev build, so 64 points took 177 s. Three deploys at once were slower still, on a busier machine.
A rollback to a revision with the same code and limits also renumbers the programs, and costs one commit. Going back through the ten that are kept leaves 11 deploys of 66. Go's 66 points then took 66 s under 0.5.0, and 69 s under today's build.

Changing the revision only once a sample had all stored a checkpoint was simpler to count, but made a point of only every other checkpoint. So the revision changes three times for each, and the sample is counted beside that.

**The points are real.** With the leader's debug log, 0.5.0's records had 64 and 65 points. `fork --before 1` went back to the first turn, and the rig replays an old turn each time.
They are smaller than an old agent's: each has one segment of a second or two, where a thinned point has up to four. Their chains have up to 48 layers, as a real one's may.

**What it cannot do.** A point costs the store two objects and the leader two saves, which took 2.5 ms of its CPU in a dev build. All 40,000 programs would take 2.6 million checkpoints, or about three quarters of an hour at a thousand a second. So the fleet ages one rack.
