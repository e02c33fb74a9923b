# A 503 came after 5.5 s

**Who found it.** [The overload benchmark](../overload-benchmark.md), twice, with no explanation.

**How it showed.** Under lasting overload the slowest refusal took 5.5 s, where guarantee G says 5.

**Cause.** An executor lets a request wait for 4 s, or for 1.5 s once its line has lasted. A program that falls asleep or wakes attaches again, and its waiting requests then get the executor's present patience. If that had changed, the anchor began a new timer and forgot the time so far. 4 and 1.5 make 5.5.

**Fix.** The timer counts from when the request began to wait at this executor.

**Test.** `a_request_does_not_wait_afresh_when_its_executor_becomes_less_patient`, which took 5.4 s before. The benchmark has not been run again, so that this was its cause rests on the arithmetic.
The 5.9 s after an executor's loss include a failover, which is left out of the wait on purpose.
