# What shows that a turn outlives its socket and its anchor

[Resuming users](resuming-users.md) and [resumed answers](resuming-a-models-answer.md) were each tested alone. The lab's model could not resume, so its checker excused any turn that failed near an anchor's death, and the simulation had no such model either.

With `model_resumes`, the lab's Go harness now asks for OpenAI's background responses, and no anchor's death excuses a failed turn. `Last-Event-ID` would have needed no change to the harness. But no event there says that it is the last,
so an anchor that dies just after it breaks the turn by design. The simulation uses that dialect, and excuses that case.

All figures are from a debug build (opt-level 1) with embedded stores, on a busy machine. They are from before executors got their single I/O thread, and before answers stayed at a draining anchor.

## Turns under kills

`driftwood-lab chaos workloads/unbroken-turns.json --kills --gap-ms 500` has 64 harnesses, 5 executors and 4 anchors. Twice a second it kills an anchor, the busiest executor, or both at once. Each user's socket breaks
after 0.1 to 20 s, and the model cuts one answer in a hundred.

| Cores | Length | Nodes killed | Turns | Answers resumed | Gaps, duplicates, failed turns | Worst stall | Median failover |
|---|---|---|---|---|---|---|---|
| 8, shared with builds | 30 s | 70 | 13,838 | 599 | 0 | 2.1 s | |
| The same, at a load of about 190 | 500 s | 1,271 | 87,988 | 5,019 | 0 | **over 30 s for five users: the run failed** | 1.07 s |
| 10 of its own | 330 s | 849 | 128,116 | 5,820 | 0 | 5.1 s | 0.57 s |

The last run also broke about 2,000 sockets. That is arithmetic, as the lab does not count them.

In the failed run the busiest executor died every 0.74 s, with 36 programs on average, and a failover took longer than that. So programs were probably killed again and again before they could serve. Stalls of every length up to 28 s fit that, and so does
the same binary and seed passing on cores of its own. But that run's logs were not kept, so a hang of those five is not ruled out.

## Pauses

`workloads/anchor-loss.json` has 48 users, each in the middle of an answer that comes through the user's own anchor. Each figure is the worst delay of any event, so it covers both the user's move and the answer's. The killed anchor is not restarted.

| | Three seeds |
|---|---|
| Killed | 0.48, 0.45 and 0.53 s |
| Silent | 5.14, 5.41 and 5.27 s |
| Drained | 0.11, 0.12 and 0.13 s |

A request whose answer has not begun still waits as it did: 5 s for the verdict on a killed anchor, or until that restarts, and 20 s for a silent one. Sending it again sooner could run it twice without need.

## CPU

Two clusters ran at the same time on the same ten cores, so that they shared all noise. Each had 60 harnesses of 2 to 4 MB at 200 events a second, for 35 s. Both spoke the Responses API.
One had stock users and no `resume` in its rule, and the other had both kinds of resuming.

| µs for an event, over all nodes | Stock | Resuming | More | Of which at the anchor |
|---|---|---|---|---|
| First run | 179.8 | 186.4 | 3.7% | 3.4 µs |
| Second | 150.8 | 154.1 | 2.2% | 3.3 µs |
| Third | 167.4 | 171.1 | 2.2% | 2.7 µs |

Runs differ by 19%, and the two sides of one by under 4%, which is why running them in turn had shown nothing. If an event's other costs fall to a third, the anchor's 3 µs will be about 5%.

## Each demand, and its evidence

| Demand | Evidence |
|---|---|
| A client for WebSockets and HTTP answers, in browsers, Node and the terminal | `in_node_the_client_behaves_as_the_standard_ones_and_outlives_its_sockets`, `connect_is_handed_on_by_a_drained_anchor_and_outlives_a_killed_one` |
| `useChat` and the chat page in a browser, through an anchor's death and ten seconds offline | `use_chat_gets_every_word_once_through_an_anchors_death_and_ten_seconds_offline`, `the_chat_page_finishes_an_answer_although_its_executor_its_anchor_and_its_network_are_lost`. Chromium only. |
| A reload in mid-answer, and two tabs | The second of those. The templates' own page is not run in a browser. |
| The program needs no change | The lab's harness, and [Python's default pings](absent-users.md). |
| What is kept for an absent user is bounded | `a_guest_never_waits_for_an_absent_user_and_gets_an_error_once_too_much_is_kept` |
| The program may sleep, move or be upgraded meanwhile | `a_program_may_sleep_move_crash_be_upgraded_and_exit_while_its_user_is_absent` |
| The protocol is documented | [The npm client](the-npm-client.md) was written from that page alone. |
| An answer goes on through another anchor, or after a cut | `an_openai_response_outlives_a_cut_its_anchor_and_its_executor`, and the same for the other two dialects. No real provider. |
| Elsewhere, or once expired, it is a loud error | `an_answer_that_cannot_go_on_ends_in_an_error_and_an_unwanted_one_is_cancelled` |
| A drain breaks no turn that can resume, or that ends in time | `no_turn_breaks_when_anchors_are_drained_or_killed_if_the_model_resumes_too`, `an_answer_leaves_an_anchor_that_is_silent_or_drained_or_killed`, `a_drain_lets_an_answer_finish_that_its_provider_would_not_go_on_with` |
| Stock clients get what they got | `a_dead_anchors_users_and_guests_see_errors_and_the_conversations_go_on` |
| No stranger, stale socket or wrong offset takes a connection over | `only_a_later_socket_with_the_secret_and_true_offsets_takes_a_connection_up` |
| 100,000 turns and 1,000 faults | The third run above, if sockets count. |
| The simulation checks it, and fails without each safeguard | `users_who_resume_see_each_byte_once_whichever_sockets_and_nodes_are_lost`, `an_answer_that_is_taken_up_again_has_each_event_once_whichever_nodes_are_lost`, and the two `without_any_one_safeguard_…` |
| Pauses of 1 s and 6 s, and 5% of CPU | Above. |
| Nothing else is reset sooner | `an_anchor_that_is_only_paused_closes_nothing`, and the simulation's "needless reset". |
| The lab reports unbroken turns, and the demo kills an anchor | `unbroken_share` in the report, and `lab/src/demo.rs`. |

## A release build on a quiet machine

At `9ad2e0dd`, on 32 cores with replicated stores and seed 7731, a run of 380 s had 970 kills and 2,201 answers that the model cut. All 214,511 turns were unbroken,
7,681 answers were taken up again, and the worst stall was 1.03 s. In two runs of `anchor-loss`, the pause was 0.47 and 0.50 s for a killed anchor, 5.01 and 5.25 s for
a silent one, and 0.04 and 0.05 s for a drained one.
