# A stop gave up closed requests in an outage

**Found by** reading [closed requests](../closed-requests.md) beside [how a program ends](../how-a-program-ends.md). The two were built at the same time.

**How it showed.** In the simulation, a parent closed 100 requests while the journal was out, and was then stopped. Most never arrived, and its log said that they might not have.

**Cause.** A program that was stopped, or had failed, waited for its closed requests until none had got through for 17 s. That clock was meant for a child that stays full, but nothing gets through in an outage either.

**Fix.** No clock runs while any closed request has yet to be given to an anchor, since the host then has its only copy. `stop --force` gives those up. The last request to each server is left to its anchor after 17 s, once that is shown to have it, like any other output.

**A first fix was wrong.** It deleted the clock altogether, in the belief that a request to a server ends by itself. One of 3 MB to a server that does not read never gets its receipt, so `stop` hung, though the anchor would have gone on with it.
`a_long_request_outlives_a_stop_though_its_anchor_takes_nothing_for_some_seconds` caught that.

**Not chosen.** To give up only the calls whose child the anchor has reported to be behind: that report comes after 25 s without a receipt, whatever the cause, so it is the same guess. To count only the time after an anchor has answered an attach would miss a child that is failing over.

**Test.** `closed_requests_outlive_a_stop_in_a_long_outage_of_the_journal`.

**Cost.** A parent that fails with closed calls to a child that stays full shows as `running`, and its users hear nothing, until the child has room or one of the two is stopped by force. `status` names the full child.
Its users [no longer wait](a-full-child-held-up-its-parent.md).

## Two more leads that were no bugs

- A parent's `DELETE`, and `driftwood dev`, use a plain stop, and so wait for a program that cannot be rebuilt. That is the rule everywhere: such a program waits, `status` names it, and only an operator gives it up.
- By reading, TypeScript's `http.request().end().destroy()` is not sent, as in Node.js, since its socket is made a tick later and only if the request still lives.
