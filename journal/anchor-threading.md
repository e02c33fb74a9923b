# How an anchor uses threads

Every streamed event crosses an anchor twice: from the model to a link, and from a link to the user.
Load runs from 26,000 to 400,000 events a second, and the anchor may add about half a millisecond.

## Method

`crates/anchor/examples/throughput` runs an anchor as a process of its own, between a model that
spaces 206-byte events evenly, executors that commit every millisecond, and WebSocket users. Delay
is both crossings together, including the harness's own wake-ups and excluding the commit.

**Every figure is one run of 3 s on a shared 32-core VM whose load average was 30 or more.**
Threads waited for cores, so tails say more about the machine than about the anchor, and one
setting gave 6.8 µs in one run and 14.4 in another. Trust large ratios only, and measure again.

## Where the time goes

At 26,600 events/s, one second held 27,369 reads, 28,942 writes and 2,576 polls. 80% of the CPU
time was the kernel's, and the scheduler and wake-ups topped the profile. One read and one write
per event is the floor, so what is left to save is being woken.

## Pacing

A thread that runs out of work waits on its sockets at most once per *pace*, and otherwise sleeps
where nothing can wake it. One thread, 26,600 events/s:

| Pace, µs | CPU per event, µs | Delay p50, µs |
|---|---|---|
| 0 | 22.6 | 303 |
| 200 | 15.5 | 614 |
| 400 | 13.8 | 1,055 |
| 800 | 11.9 | 1,593 |

The first guess was 400, reasoning that each crossing waits half a pace on average. It cost nearly
a whole pace each. The default was 250 (`--pace-us`), until [a whole cluster showed](where-the-delay-goes.md)
that it should be 0. A lone stream is not paced: its p50 was 79 µs.

## More than one core

One thread is full at about 106,000 events/s, which is exactly the headroom wanted of one anchor,
so it cannot be the default. Two ways to use more were built:

- **Tokio's work-stealing pool** (commit `a9e5410`) wakes a second worker whenever two tasks are
  ready, even at a load that one could carry.
- **The crew** (now `scheduler.rs`): one thread polls every socket and runs every task, and calls a helper
  only after 64 tasks in a row.

CPU per event in µs, and in brackets the p50 delay in ms, at a pace of 250 unless stated:

| Events/s | One thread | Pool of 4 | Crew of 8 |
|---|---|---|---|
| 26,600, unpaced | 22.6 (0.3) | 42.2 (0.3) | 16.9 (0.8; only 23,500 delivered) |
| 26,600 | 16.0 (0.7) | 13.2 (0.8); 17.0 (1.0) at a pace of 400 | 14.4 (0.7), 6.8 (2.8) |
| 106,000 | 9.3 (9.0), 9.3 (11.4) | 19.0 (0.9), 17.2 (1.4), 14.8 (9.3), 15.4 (8.4) | 16.9 (2.3), 12.0 (15.5), 12.8 (11.3), 11.8 (15.1) |
| 400,000 offered | not run | 6.5 (99), kept up | 4.8 (1,180); only 328,000 delivered |

The crew was kept, because below one core's worth of load it is the single thread by construction,
and it needs no tuning above. **The measurements do not prove it better:** paced, the two are within
the noise at 26,600, and the pool had the lower delay at 106,000 and at 400,000, where the machine
had no cores to spare for the test. A pool of 8 also fell behind there (381,000 delivered). A usable
delay at 400,000 has not been shown.

One lock guards all streams and is never held across a system call. If helpers come to queue for
it, splitting it by program is the next step.

## Prompts and idle users

Requests are copied and written 64 KiB per turn, and streams take turns on a link a frame at a time.
Adding 100 requests of 600 KB a second to 26,600 events/s gave a p50 of 0.9 ms in two runs, against
0.7 ms without.

Sockets are read into the stack, so an idle one owns no buffer. 10,000 idle WebSockets cost 1.9 KB
each of resident memory, kernel buffers aside (measured on `a9e5410`).
