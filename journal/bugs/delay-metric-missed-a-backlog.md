# Users were 20 s behind, and the only figure of delay said 50 ms

**Who found it.** An independent review under stress.

**How it showed.** 24 agents, eight to a core, each relayed 200 tokens a second at 1.3 ms a token. Their users were 13 s behind at the median and 18 s at p99. `added_delay_seconds` said at most 0.05 s and 0.25 s,
so no alert fired. `status` was green too, which [the measure of pressure](../one-measure-of-pressure.md) mends.

**Cause.** An anchor follows one input in 23 with a probe. The executor sent that back with the worker's next status, which comes after one time slice. By then the host had put the input in the stream's buffer,
but the guest had not read it. That buffer takes 1 MiB, or about 25 s of tokens. The figure therefore timed one turn on a core, however long the backlog was.

**Fix.** The probe names its stream and the offset at which its input ends. The worker keeps it until the guest has read that far, and answers after the output of that time slice (`worker/src/runner/probes.rs`).
Bytes that the host has taken out of the stream ahead of the guest, as it does for an answer that can be resumed, count as unread. If the guest waits while the input is still unread, it does not want that yet,
and the probe is dropped.

| Design, of which only the last was built | |
|---|---|
| Answer when the guest next waits | A guest that is behind never waits, so the worst delays would give no sample until they were over. A long computation would count too. |
| Time the stream's acknowledgements at the anchor | They come once in 32 KiB, which is most of a second of tokens, and do not tell a guest that is behind from one that does not want to read. |
| Answer a probe whose input the guest has passed over, and do not drop it | A guest that computes for a minute beside a socket that it ignores would report a minute's delay. |
| **Answer when the input has been read** | It times what waits in our buffers, and nothing that the guest chose. |

With users 17 s behind at the median and 23 s at p99, both quantiles now fall in the bucket that ends at 30 s. With six agents, users saw 17 and 36 ms, and the figure said at most 15 and 50 ms.
Each ran once, while compilers took 35 to 52% of the same cores.

**Tests.** `the_delay_includes_the_time_that_input_waits_for_a_guest_which_is_behind` and `input_is_timed_until_it_is_read_unless_the_guest_has_waited_without_reading_it`.

**What it cannot see.** A guest that reads far ahead into its own memory is behind by that much more than the figure says. A guest that never waits, and gets to a socket late by choice, is counted as delayed.
