# On a starved core, guests outran their drafts

**Who found it.** A check of the promises. It was [left open](failover-replays-a-store-outage.md), with a stall before the kill that nobody had traced.

**How it showed.** With the store out, a program kept rewriting 300 MiB on a core that four busy loops shared. Its failover took 34 s, of which 31 s were replay.

**Cause.** A slow capture got the same share of the core as its guest, and merges a third of that. So the guest ran for seconds of CPU time between two drafts, and its heir had to repeat those on the same starved core.

**Attempts.** Threads of the unchanged binary were given other priorities from outside. Each is one run, on a busy machine.

| Niceness of captures, merges (a guest has 10) | Failover | Replay | Slowest request before the kill |
|---|---|---|---|
| 10, 15, as it was | 34.3 s | 31.5 s | 0.7 s |
| 0, 15 | 3.0 s, but only since a replica had begun 22 s earlier | 24.9 s | 2.0 s |
| **5, 5** | 5.9 s | 5.5 s | 1.5 s |

**Fix.** Work on drafts that has fallen behind runs at 5: a capture if the last took a second, and the executor's merges for 30 s after one has been starved. Otherwise both stay at 15.

**The stall before the kill.** A request was sent every second through the outage, and every thread sampled while one waited. With four busy loops none of 79 took over 0.7 s, and with a heap of 40 MiB none of 89 took 0.1 s.
With ten loops, one took 25.5 s, and in a second run 37.6 s. We first suspected a lock that the capture held against its guest. But `events` showed that the executor had been evicted for getting too little CPU time, and that the heir replayed for 36.5 s. It was the same slow failover, with no kill.
No thread was seen to wait for the store. `failover_during_a_store_outage_replays_little_of_it` allows that request 5 s again, not 30.

**What is left.** With the fix and four loops, the failover took 8 s and 3 s in two runs. With ten it still took 33.7 s, against 35.8 s, and the eviction before it cost 32.4 s. A tenth of a core replays only 3 s of work in 30, and drafts may be 4 s apart. So the issue stays open, and its script now has ten loops.

**Tests.** `after_a_background_job_has_been_starved_the_next_go_ahead_of_guests`, `a_guest_gets_no_more_of_the_cores_than_its_capture_once_that_is_slow`.

**Cost.** On starved cores a guest that rewrites its heap gets less of them. A worker needs `RLIMIT_NICE` for its part, which the systemd unit grants.

**After [the change to workers' priorities](workers-starved-behind-their-io-thread.md),** the case with four loops held in 20 runs of 20 on a heavily loaded machine, with failovers of 3 to 27 s. It is now a test, `drafts_keep_up_on_a_shared_core_during_a_store_outage`.
With ten loops, two runs took 16 and 29 s. That is too few and too close to call it fixed.
