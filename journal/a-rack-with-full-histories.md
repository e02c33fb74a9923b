# A rack's loss with full histories, against 0.5.0

2027-01-10. On one machine, the median victim of a rack's loss now waits 0.30 s for 0.40, and 0.64 s for 0.86 if the leader goes too. **The comparison is incomplete:** 0.5.0 finished only four of its nine runs, and none with throttled heirs.

## Method

0.5.0 (0144717e) and the commit *Record what races gain, and how the line of restores clogged* took turns, three times each, on a 32-core EPYC VM that did nothing else. Both are release builds without LTO. The new checkout's benchmark drove both, each with its own lab and SDK. The three cases ran side by side, on ten cores each.

```sh
sudo taskset -c 0-9 python3 benchmarks/stall.py CHECKOUT --cases rack --points 64 --programs 96 --point-ms 680    # also rack+slow, and leader
```

Eight executors in four racks carry 96 Go agents of 12 to 38 MB, each with 100 events a second and a history of at least 64 points. Two executors vanish without a word, which makes 18 to 26 victims. With `+slow`, two heirs are paused for 50 ms of every 100.
The host took some cores away, most in the first round: the VM waited 98, 21 and 19 s for them in 0.5.0's runs, and 81, 15 and 17 s in the new build's.

## The table

A cell has the three rounds, in seconds, and a dash is a run that gave no figure. The benchmark counts a wait of under 0.1 s as none.

| | The median victim | The worst victim | The worst bystander | Every standby is back | The journal sent, MB |
|---|---|---|---|---|---|
| A rack, 0.5.0 | -, 0.42, 0.38 | -, 0.45, 0.41 | -, 0.11, 0.10 | -, 11, 12 | -, 33, 35 |
| **A rack, now** | **0.30, 0.30, 0.32** | **0.32, 0.35, 0.35** | 0, 0.11, 0.10 | 11, 11, 11 | 14, 12, 14 |
| With throttled heirs, 0.5.0 | -, -, - | -, -, - | -, -, - | -, -, - | -, -, - |
| **With throttled heirs, now** | **0.30, 0.31, 0.32** | **1.29, 0.39, 0.39** | 0.66, 0.21, 0.17 | 39, 15, 16 | 43, 34, 33 |
| The leader and a rack, 0.5.0 | -, 0.88, 0.84 | -, 1.12, 0.96 | -, 0.20, 0.11 | -, 14, 13 | -, 36, 35 |
| **The leader and a rack, now** | **0.62, 0.64, 0.65** | **0.67, 0.73, 0.70** | 0.10, 0.17, 0.11 | 13, 12, 14 | 15, 16, 17 |

The lab's checks passed in every run that has figures. None had a gap in a history, or an election other than the one that the lost leader called for.

**The dashes.** We ended each run after 215 s, to bound the whole. That cut off all three of 0.5.0's with throttled heirs, and its first with the leader. Their logs were not kept, so we do not know which step was slow. The new build's rounds took 174 to 210 s.
In 0.5.0's first run of a rack, all 24 victims were live, the medians at 0.38 and 0.41 s, but **the lab's checks failed** with no violation listed. That was not traced.
In one rehearsal with throttled heirs, on a busy machine and with 64 agents, 0.5.0's median victim waited 0.30 s and its worst 0.38. So nothing here shows a gain in that case.

## Where the time goes

Milliseconds from an executor's last heartbeat, over both lost executors of every run that reported them.

| | Detected | Sealed | Assigned | The median victim is live |
|---|---|---|---|---|
| A rack, 0.5.0 | 250 to 265 | 270 to 318 | 313 to 351 | 376 to 416 |
| A rack, now | 250 to 251 | 257 to 266 | 263 to 276 | 292 to 312 |
| The leader and a rack, 0.5.0 | 496 to 509 | 560 to 620 | 623 to 657 | 794 to 868 |
| The leader and a rack, now | 423 | 444 to 507 | 487 to 550 | 583 to 625 |

The limit for a rack is the 250 ms of silence before the verdict, and the median victim is now 40 to 60 ms behind that. It was 125 to 165.

**The worst run** was the first with throttled heirs. One program was live only 1.29 s after its executor's last heartbeat, of which 0.9 s went to fetching its layers and 0.34 s to its replay. The rack's own victims had all been live by 0.32 s, so we think that a throttled heir was evicted next.

The last victim of a rack loaded in 21 to 41 ms with 0.5.0 and in 30 to 64 ms now, but three programs each are too few to tell whether a restore has become dearer.

## What this does not show

Two dozen victims are a hundredth of a real rack's. The leader's work for each victim's record, which histories make large, hardly shows at this size, and all nodes share one machine.
