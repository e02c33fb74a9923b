# An executor did not work as its systemd unit runs it

Every test had run as root, and none under systemd.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `systemctl stop` made programs crash over, when they should have moved. | SIGTERM went to the workers too. | `KillMode=mixed` | `the_systemd_unit_leaves_workers_to_their_executor` |
| One worker that the kernel killed would have stopped the executor. Found by reading. | The default `OOMPolicy`. | `OOMPolicy=continue` | The same |
| Healthy workers died when 130 sleepers woke at once. | Unless it is root, a process cannot send a descriptor while more than its own limit are on their way between any of its user's processes. A worker's limit was a few hundred. | A worker keeps its executor's limit. | `a_worker_is_confined_has_no_credentials_and_dies_with_its_executor` |
| At its limit on tasks, an executor panicked. | Tokio panics if it has no blocking thread and cannot start one. | Each runtime always keeps one, so jobs wait their turn. The unit has `TasksMax=infinity`. | `a_job_runs_though_no_thread_can_be_started_for_it` |

`an_ordinary_users_cluster_checkpoints_moves_and_fails_over` now runs a cluster without privileges, whoever runs the tests.
The unit's settings were checked with `systemd-analyze verify`, and by sending signals as they would. They have not run under systemd itself.

**Cost.** Up to eight more threads in an executor, which wake 16 times a second between them. A guest that has taken its worker over can open more
descriptors, though still only in memory. No format changed. Speed was not measured.
