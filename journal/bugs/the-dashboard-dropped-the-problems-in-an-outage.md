# The dashboard dropped the problems in an outage

**How it showed.** An independent review killed two metadata nodes, and then an executor. `status` listed 11 problems. The page had one line, and showed the dead executor as up.

**Cause.** The refresh returned the problems at its end. `nodes` needs the metadata store, so it threw first, and its error took their place.

**Fix.** [Each path is polled by itself](../what-a-page-knows.md). The banner depends on `status` alone, and the nodes are marked as old, with the controller's reason.

**Test.** `the_dashboard_of_a_replicated_cluster_marks_what_it_no_longer_knows`.
