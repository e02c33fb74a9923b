# A cluster hung as it started on a busy machine

**Found by** three runs of `up` that failed after 120 s, at loads of 60 to 450. None left enough logs. The causes were found by reading, and each fits one report.

| How it showed | Cause | Fix |
|---|---|---|
| An embedded cluster's controller said "has read every record", and never led. | **A deadlock.** A controller that has won the lease reads the last changes, and renews the lease if that takes over 250 ms. It did not poll the reading during a renewal. The embedded store serves calls in order, so the renewal waited for ever behind a call that was not polled, and its retries are logged only for debugging. A session with ZooKeeper has such a queue while it dials. Any change of leader could meet it. | The reading goes on during a renewal. |
| With `--replicated --tls`, the metadata nodes had not found each other. | A node that waits answered one caller at a time, and gave each 200 ms. Its peers gave a handshake and an answer 1 s, and then began again. | It answers many at once, and gives each 15 s. One who asks allows a quarter of the time that it has been asking, from 1 to 15 s. |
| `up` said that a metadata node did not serve, though that had followed its leader for 45 s. | The same second, for a starved JVM's handshake. | The same. |

**Tests.** `a_renewal_that_queues_behind_the_reading_of_records_does_not_stop_that_reading` hung without the fix. `a_caller_that_is_slow_to_ask_is_answered_and_holds_up_no_other` was not run without it. The growing patience has no test, and `up` was not run again at such a load.

No other place was found that leaves one call to a store unpolled while it waits for another.

**Cost.** While a metadata node is frozen, `up` and a waiting node may take a quarter longer to see that the others are ready.
