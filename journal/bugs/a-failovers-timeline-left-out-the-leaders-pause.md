# A failover's timeline left out the leader's pause

**How it showed.** An independent review paused the controller for two minutes while an executor was dead. The dashboard then said "46 of 46 programs back in 2621 ms".

**Cause.** It looked like the page's fault, and was the leader's: `events` and the metric of the last failover had the same figure. A timeline is counted from the executor's last message, which was dated when
it was read. The executor's last heartbeats had waited in a socket through the whole pause.

**Fix.** The detector keeps a second time for each node, `alive_at`, which no verdict reads. What is read in the 700 ms after a pause of the leader is dated at the start of that pause.
The leader cannot tell when in its pause an executor died, so the timeline then gives the longest that users can have waited.

A new leader that never heard the executor knows no start at all, and counted from its own election. Such a timeline now has `began_earlier`, and the dashboard says "more than".

**Not chosen.** A time in each heartbeat would be exact, but compares two machines' clocks. The kernel's time of arrival exists for datagrams, and not for each message on a connection.

**Tests.** `what_is_read_after_a_pause_of_the_leader_shows_only_that_a_node_lived_when_that_began`, and
`the_dashboard_reports_a_paused_controller_and_counts_the_pause_in_a_failover`, which pauses for 8 s.
