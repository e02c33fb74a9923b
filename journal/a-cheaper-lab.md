# A cheaper lab

2027-01-10

**The problem.** The lab had taken 47 to 64 µs for an event, nearly as much as a cluster does with the bare relay. At 8 million events a second that is 400 to 500 cores. The aim was 20 µs, with every event still checked.

**Checking is not the cost.** In a profile at 130,000 events a second, 47% of the lab's time was the kernel's TCP, and no function of the checker had over 2.3%. An event needs one write and a share of a read. The rest is waking up:
a timer was set and rang for each event, and each of the anchor's writes woke a thread, which woke another.

| µs an event, in three runs taken in turn | | The model's lateness, p50 |
|---|---|---|
| The precise timer | 39.5, 34.7, 35.1 | 0.05, 0.04, 0.04 ms |
| `--coarse-timer`, as it was | 19.9, 18.9, 21.2 | 0.99, 1.05, 0.93 ms |
| **That, with a thread for each 40,000 events a second, which rests for 0.7 ms when it has nothing to do** | 12.9, 17.6, 14.9 | 1.17, 1.26, 1.29 ms |

These are of 133 relays at 200 events a second, with two cores for the lab, on a machine whose other cores were overloaded. They leave the first three seconds out, which the old figure did not.
So most of the gain is from an option that was there already. With 400 relays the last step gave 17.3 for 19.1, in one run.
On [real machines](the-full-load.md), 667 relays cost 17 µs with one anchor. With ten anchors they cost 12, but only because the lab was late and wrote two events at a time.

The precise timer stays the default, since a lab that rests adds up to 2 ms to each delay. A model on another machine would not spare the write, so little is left to gain.
