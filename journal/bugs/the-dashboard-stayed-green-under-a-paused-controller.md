# The dashboard stayed green under a paused controller

**How it showed.** An independent review stopped the controller with `SIGSTOP`, and killed an executor. After 120 s the page was still all green.

**Cause.** The kernel accepts connections for a stopped process, so `fetch` neither failed nor ended. The page's one loop waited for it, and nothing else could draw.

**Fix.** [Each answer has an age](../what-a-page-knows.md), and the page is drawn every second whether or not anything has answered. About 5 s after the last answer, it says that the controller does not answer.

**Test.** `the_dashboard_reports_a_paused_controller_and_counts_the_pause_in_a_failover`.
