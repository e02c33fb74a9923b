# Users waited on a busy executor while another was idle, under a green status

**How it showed.** With 59 guests computing on one core, a neighbour's request that had taken 0.7 s took 40 s. The other executor did nothing, and no program moved.

**Cause.** Overload was measured by how late the executor's own tasks and the starts of answers were. Those go ahead of guests that compute, so neither was late.

**Fix.** A guest that has computed for 2 s without waiting for anything, and got under a tenth of a core, is starved. An executor with 16 of them is overloaded.
The existing rules then apply: it sheds programs to executors with CPU to spare, `status` says so, and starts are refused once every executor is overloaded.
The same request now takes 14 s, and `status` says that both executors are overloaded.

**Test.** `a_guest_is_starved_while_it_computes_with_a_sliver_of_a_core_and_at_no_other_time`. The rule and its test have since given way to [one measure of pressure](../one-measure-of-pressure.md).

**Cost.** Two overloaded executors are not evened out, so one may stay busier than the other. A guest that is moved in a computation without host calls begins that again,
at most once in ten minutes. No format changes.
