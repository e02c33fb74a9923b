# Bugs

Every bug found after its code had landed: what was seen, how it was found, why, and the fix. A
seed replays only at the commit it was found on.

## Found by the [simulation](../simulation.md)

| Symptom | How it was found | Cause | Fix |
|---|---|---|---|
| A model call hung for ever in a healthy cluster. | Every anchor was drained, and then undrained. 1 seed in about 20,000. | An effect that a closing anchor turns away waits for a different route. With the drain called off, the route never changed. The executor now states the route again once it is usable. | 2e74ddd |
| A user of a program that had ended waited for ever, where a 410 was due. | The program ended while the anchor had no controller. 2 seeds in about 20,000. | On reconnecting, an anchor asked only about programs that had streams. The others still looked attached, so later users were handed to an executor that had forgotten them. | 98aac92 |
| With `journal = "strict"`, a 700 ms timer fired after as little as 482 ms. | Users time the guest's timers. About 1 seed in 3,000. | The wait for a sync does not age the guest's clock, so input that came during the wait was read at a time from before it was sent. The first fix missed a guest that was not blocked, as 1 seed in 59,500 showed. | f17f3be, 87b3792 |
| Programs stalled for as long as a partition lasted, with a second controller idle. | A leader lost the bookies, or all executors, but kept the metadata store and an anchor. About 1 seed in 1,000. | A leader resigned only if it heard nobody at all, or could not commit. It could evict, and then never finish the failover. | 86c64f2 |
| A program stayed without an executor while two healthy ones ran others. | Both got `SIGTERM` in the middle of a move. 1 seed in about 5,000. | The program had been released, and no retiring executor would take it, though neither could leave. | a4f87a4 |
| `status` said for ever that an executor could not reach the store. | The calm phase waits for a status with no problems. | A flag was set by a failed call and cleared by the next success. The call was cancelled, and no other came. | cecd8e2 |
| A new anchor reset its users after 10 s, without a word. | It restarted during an outage of the metadata store. 2 seeds in about 5,000. | The wait for its first settings ran into the time limit for a greeting. It now answers 503. | 6e1b775 |

The next five were first left open, and the checks narrowed to pass them. The checks are whole again, except for [one case](../simulation.md#what-it-leaves-open).

| Symptom | Cause | Fix |
|---|---|---|
| The user of a stopped program was not closed until a partition healed (seed 1050318). | Only the leader and the program's executor told anchors of its end, and both were cut off from this one. | The leader has another executor pass the word on: `without_a_relay_users_of_a_stopped_program_wait_until_a_controller_reaches_their_anchor` |
| An effect waited for ever at an anchor that only the controller reached. | Effects left an anchor only when it died. | Those that may be repeated [leave after 20 s](../effects.md#who-counts-the-attempts): `effects_leave_an_anchor_that_only_the_controller_reaches` |
| In a quiet cluster, programs waited on an executor that alone had lost the checkpoint store. | Only another executor's checkpoint showed that the store was up. | The leader writes to it too: `programs_leave_an_executor_that_alone_cannot_reach_the_store_though_no_other_uses_it` |
| A living anchor's users were reset. | A reset control connection and 1.5 s out of reach counted as death. | It [gets its full time](../failure-detection.md): `a_reset_connection_does_not_shorten_the_wait_for_an_anchor_that_may_live` |
| An empty ledger stayed in ZooKeeper for ever. | A log's first ledger was created before anything named the log. And a zombie could create one after its log had been deleted. | The chain is written first, and deleted logs are swept for a day: `whenever_a_writer_dies_and_whenever_its_log_is_deleted_no_ledger_is_left` |

With those faults back, new seeds found three more.

| Symptom | Cause | Fix |
|---|---|---|
| A program exited while no executor reached its user's anchor, and the user lost its last words (seed 4008601). | It waited 30 s for its output to be acknowledged, whether or not there was a link. | Only time with a link counts: `a_program_that_exits_while_its_anchor_is_out_of_reach_has_its_last_word` |
| A deposed leader kept the only anchor from its successor for the whole of a partition (seed 3008736). | It was cut off before any follower had greeted it, so it took itself for the only controller, which never resigns. | Executors say how many controllers they were given: `a_leader_that_is_cut_off_before_it_has_met_the_other_controller_resigns_all_the_same` |
| Programs were moved *to* an executor whose link to an anchor worked in one direction only (seed 4007180). | Users' frames kept arriving, so it took the link for sound until the anchor hung up after 10 s. | The anchor hangs up after 3 s. |

## Found by a review from outside

Somebody who had written none of the code tried each [guarantee](../../docs/guarantees.md) through the
command line, with a stock client. [How, and with what result](../reviewing-the-promises.md).

| Symptom | How it was found | Cause | Fix |
|---|---|---|---|
| With the checkpoint store dead, a failover waited 39 s for it to return. | By hand: the store was killed just after a checkpoint, and then the executor. Chaos never keeps the store away for more than 6 s. | The standby had not yet fetched the newest layer. It kept the checkpoint before for just this case, but that was tried only after a divergence. | cbd80db: it is now also tried when the store is down and nothing else is on disk: `a_standby_that_lacks_the_newest_checkpoint_does_not_wait_for_a_dead_store`. |
| The checker would have passed a failed or repeated effect during much of a chaos run. | Reading it. | Any anchor's death excused every harness for 30 s, one reconnection excused every missing output, and a tool call could come again after its answer. | a92a338: a death excuses one repeat, in the open turn of that anchor's own users. No run has failed for it since. |
| An executor vanished with nothing in its log or the kernel's. | Once, during the Autobahn suite; not again in four more runs. | **Not proven.** The lab killed a cluster's nodes by pid, dead ones too, and on a machine that used up its 32,768 pids in seconds that can hit a stranger. | a92a338: the lab compares the process's start time first: `a_stranger_that_has_a_dead_nodes_pid_is_not_signalled`. |

## Found by the last review

**Pausing ZooKeeper's leader for five seconds lost acknowledged journal entries,** and eight programs with them. It took some 4,600 faults
to hit. The other two nodes elected a leader, and executors made new ledgers. Two bookies still had their sessions on the old one. When
it woke, it answered their garbage collectors from its old tree, and they deleted the ledgers that it did not list. The third bookie was down.

We had known that `sync` does not make a read linearizable, but not that a bookie stakes its data on it. Now leaders serve no clients (`a_leader_answers_no_client`), and a deposed leader of three has
no follower through which to answer. **Anyone who runs their own ZooKeeper for Driftwood needs `leaderServes=no`, and exactly three nodes.**

An independent review then paused the leader on purpose, some sixty times on each version. Before the fix, 60 of 66 rounds gave a stale answer,
bookies refused live ledgers 23 times, and a program was lost. After it, none of that happened in 62.

## Found by reading

An independent review read the executor, controller and anchor, and ran nothing.

| Symptom | Cause | Fix |
|---|---|---|
| Output computed from a page that failed to load could be journaled and sent. | The slice was submitted before its fault was looked at. | The slice is dropped, and the program goes to another executor: `nothing_that_a_guest_made_of_a_page_that_failed_to_load_is_kept_or_said` |
| A sleeper whose effect had lost its only anchor waited for ever. | Sleepers were not told of new routes. | One that has no route is told: `a_sleeper_whose_effect_has_lost_the_only_anchor_sends_it_through_the_next` |
| A program that exited during a journal outage could lose its last output. | The 30 s that it waits for anchors ran on while the gate was shut. | Only time with a working journal counts: `a_program_that_exits_while_the_journal_is_down_has_its_last_word` |
| A standby that became the owner kept its old layers, even after `rm`. | Nobody told it to stop standing by. | An assignment says as much: `a_standby_that_became_the_owner_keeps_a_departed_programs_layers_until_told_to_discard_them` |
| One broken link loaded and checkpointed every connected sleeper. | Resending output made an empty chunk. Also, the anchor acknowledged more than it had before, and a change of route was journaled on the way. | None of the three happens now: `a_sleeper_sleeps_through_broken_links` |
| A connection shut only for reading was reset after a quiet minute. | The anchor took that for a close. | `a_program_that_only_writes_may_be_quiet_for_any_time` |
| One spinning guest kept its executor's log from ever being trimmed. | It could not be checkpointed. | At first it failed after ten minutes. Now [its span is split](../long-computations.md): `a_long_computation_lets_the_log_be_trimmed_and_survives_a_move` |
| A failover to an executor cut off from the store waited for the partition to end. | The controller ignored that report. | `programs_leave_an_executor_that_alone_cannot_reach_the_store_even_in_mid_restore`. The first version [made an overload worse](../forty-thousand-programs.md). |
| An anchor that no executor could reach was not reported. | Only silence was looked for. | `an_anchor_that_only_the_controller_reaches_is_reported` |

## Found while building

| Symptom | How it was found | Cause | Fix |
|---|---|---|---|
| A program was lost at its next failover after the store had lost one object. | Noted as a risk, then shown by a test. | Each new layer was built on the hole, though the program's memory was whole. | 08be663 |
| A module that was in use could be deleted. | Noted as a risk. | The store knows no fencing, so a deposed leader's late delete could follow a new deployment. Modules now stay. | 575b496 |
| A read of a live log said that a durable entry did not exist. | An old disk, a lagging bookie and the third away. | Two denials were taken as final, against the word of the chain. | 1d11882 |
| An effect could be sent 64 times instead of 8. | Noted as a risk. | Each anchor counted for itself. | [The program counts](../effects.md#who-counts-the-attempts): `an_anchor_makes_no_attempt_that_the_program_has_not_counted` |
| A user got a 503 from an anchor just after `undrain` had returned. | A test of draining failed once, at a load average of 70. | Inferred: the command waited for the metadata store, and not for the anchor. | It waits for both. |
| A stack that fitted when it was saved overflowed when it was rebuilt. | The transform's differential fuzzer. | A resume copy's frame can be several times its original's. Stacks are now resumed 128 frames at a time. | 7c5b6d5 |
| A guest could hold hundreds of large requests in its executor's memory. | Reading the code. | A closed connection's request no longer counted against its budget. | ea22f43 |
| JavaScript that looks only at statuses ran out of connections after 256 fetches. | Running JavaScript guests. | It never releases a body. The oldest unread one is now discarded. | 2d4fb23 |
| A killed executor was noticed late: after 237 ms, at half a gigabyte. | The lab's timeline of failovers. | The kernel [frees memory before it closes sockets](../noticing-a-kill.md). | 7783f4e |
| A JavaScript harness ran out of memory whatever its manifest said. | The lab's TypeScript harness. | The engine had a limit of 32 MiB of its own. | 3fb39a8 |
| A TypeScript harness kept every byte that it sent. | The same. | The generated bindings never freed them. | 851fe9f |
| A TypeScript harness failed after some 20,000 requests. | Repeating one. | The engine released nothing of a `fetch`. | [The SDK has its own](../interpreters-memory.md): `a_typescript_agent_does_not_grow_with_age` |
| Python could not import Anthropic's SDK after OpenAI's. | A script that used both. | Pydantic 1 rewired a dataclass of their HTTP library. | `a_python_script_has_its_environment_its_files_and_late_imports` |
| `performance.now` lost its precision within seconds. | The same. | It came from the engine. It now comes from the host. | f65c35c |
| A controller kept 700 MB after one deployment, and an executor 1.6 MB for each restore. | Measuring memory. | malloc held on to what had been freed. | d6245a8, b85319a, d5276ef |
| A test was told that a bookie it had just killed was still alive. | The first run of the whole suite. | The lab took a process for gone when a listing of its threads showed none running, and such a listing skips threads while others end. | It reads the kernel's count of threads. |
| An executor that heard an anchor, but was not heard by it, sent new effects there for 11 s. | The simulation. | Users' frames kept the link alive at the executor, and the anchor waited ten beats. | It waits three: `effects_leave_an_anchor_that_only_the_controller_reaches` |
| The journal's contract failed on real bookies, with `Worn` in place of `Fenced`. | The whole suite, at a load average of about 200. | The case expected nothing before the fence, but a ledger that is short of a bookie may report wear at any time. The client was right. | The case lets that one event pass. |

## Found by reading drafts and long computations afresh

| Symptom | Cause | Test |
|---|---|---|
| A program could be lost if its executor died just as its span had been split. | A closed span always kept its log's last entry, which was then in both halves. A chunk in it came twice, in both lineages. | `no_entry_is_replayed_twice_if_a_log_ends_where_it_was_split` |
| With long computations in a row, a failover would have repeated up to four. | Each host call was spent on copying pages ahead, in the hope of another soon. A capture that has waited a second no longer does that. | `a_program_is_saved_between_one_long_computation_and_the_next` |
| A program that exited straight from a long computation took 30 s to end. | Only a capture released its input, acknowledgements included. | `a_program_that_exits_from_a_long_computation_hears_that_its_output_has_arrived` |
| A move to a standby whose copy of a layer had gone bad failed at every try. | Only an assignment verified the copies afresh, and not a replica. | `a_trusted_copy_that_is_found_damaged_in_a_replay_gives_way_to_the_stores` |
| A draft could be larger than a standby counted it. | Its last piece was not measured. | `a_draft_that_is_damaged_or_not_of_the_size_that_it_claims_is_refused` |

## Holes between programs, and output lost to slow readers

Found by an independent review, and by following up what it found.

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| A slow but steady reader was reset and lost output, after its program closed, exited or was stopped. | Progress was judged by writes, which [the kernel's buffer hides](../slow-readers.md), and a reset did not wait for that buffer. | Patience was tested on in-memory pipes, which have no such buffer, and the lab's slow readers pause and then catch up. | `a_slow_reader_gets_all_output_after_its_program_closes_exits_sleeps_or_is_stopped`, `run_stays_until_a_slow_reader_has_all_output` |
| One upload killed both controllers, and another held up every deploy. | [The compiler ran inside the controller](../confining-the-compiler.md), with no limits and under one lock. | Tests damaged real modules, which makes them neither deep nor long. | `a_module_that_exhausts_the_compilers_stack_or_memory_is_refused_and_the_controller_lives`, `a_module_that_keeps_the_compiler_busy_holds_up_no_other_and_runs_out_of_time` |
| Programs took gigabytes beyond their limit, and one within its limit had executors killed over and over. | [Tables and copies were not counted](../counting-memory.md), and executors did not know their capacity. | The hostile guest only grew its linear memory, on a machine with plenty. | `a_program_that_outgrows_every_executor_fails_alone_and_says_why`, `tables_count_against_a_programs_memory`, `a_guest_that_rewrites_its_memory_for_ever_costs_its_worker_at_most_three_times_that` |
| A program that grew while the only large executor was down became `failed`. | [Only living executors were counted](../counting-memory.md), and one that a new leader had not heard from counted as having no room. | The test killed the large executor only under a program that had already grown. | `a_program_that_grows_while_the_only_large_executor_is_down_waits_for_it_whoever_leads`, `an_executor_that_a_new_leader_has_yet_to_hear_from_is_not_taken_to_be_too_small` |
| A zombie whose replay diverged could have closed users' connections at an anchor that its successor had not reached. | Its `Retire` waited only for earlier records, and it had made none. It now follows a new entry. | It takes a zombie with a faulty processor. We found it by reading. | `an_ending_closes_no_connection_until_a_new_entry_is_durable_and_a_divergence_never_does` |
| Any app could have any secret sent to a server of its choice. | Secrets [belonged to nobody](../binding-secrets.md). | The test looked for a secret in memory and on disks, with one app. | `a_deploy_that_names_a_secret_for_another_app_or_host_is_refused`, `the_anchor_holds_programs_that_are_already_running_to_the_binding` |
| One program's page could steal other programs' URLs, cookies and storage. | They [shared a web origin](../web-origins.md). | The browser tests opened one program. | `pages_at_path_urls_share_nothing_and_can_still_call_their_own_program` |
| A link from one program's page gave its URL to another program, and a redirect to `/hi` ended in a 404. | `Referer` was removed only if it held the receiver's own URL, and `Location` was not rewritten. | No test had two programs' pages, or a redirect. | The same |
| Write access to the bucket ran native code on executors. | Compiled code had [a checksum and no signature](../signing-compiled-code.md). | Tests damaged artifacts, and never fixed the checksum afterwards. | `machine_code_that_the_cluster_did_not_compile_for_a_module_is_reported_and_replaced` |
| Writing to an executor's cached file changed code that was already loaded. | The file was checked, and then mapped. | Files were only damaged while the executor was down. | `writing_to_an_executors_copy_after_it_was_checked_changes_no_code` |
| Eighteen programs of one app made every other app's requests fail with a 503. | An anchor's memory for requests went to whoever asked first. It was also charged until the answer began, and not until the request had been sent: too long for a slow model, too short for a server that answers without reading. | The test had one greedy program. | `an_app_whose_requests_fill_an_anchor_is_refused_more_while_other_apps_are_not` |

## Found by the review after drafts

Both were in the checks. [That review](../reviewing-the-promises.md#after-drafts-and-quicker-evictions) found none in Driftwood itself.

| Symptom | Cause | Test |
|---|---|---|
| The lab reported a needless reset, once in some 1,200 faults. | A user dropped its connection in mid-answer, that anchor was killed 13 ms later, and the user came back through another. The answer died with the first, but the checker only counted deaths under a connected user. | `an_answer_dies_with_the_anchor_that_its_user_has_just_left_and_with_no_other` |
| Two seeds of the simulation stalled. | [Its guest blocked](../simulation.md#two-seeds-for-which-the-guest-was-to-blame) on a user who was out of reach. | `effects_leave_an_anchor_that_only_the_controller_reaches` |

## Endings, status and access

Found by an independent review.

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| A Go panic deleted the conversation, and closed its users' connections cleanly. | [Every exit counted as a good end](../failing-and-retrying.md). | The tests made Go trap, with a wild pointer, and required `exit 3` to be `exited`. | `a_panic_is_a_failure_whose_state_and_evidence_outlast_a_retry_and_a_stop` |
| Raising `memory`, as the error advised, did not help a `retry`. | A program kept its first limit for life. | The advice was matched as text, and never followed. | `more_memory_and_a_retry_rescue_a_program_that_ran_out_and_the_new_limit_lasts` |
| After a power cut, the nodes that the instructions asked for did not serve, and `status` did not say which was missing. | [A seal then needs all three bookies](../a-green-status.md), and `status` knew the stores only by their effects. | Every test of a power cut started all nodes. | `after_a_power_cut_status_names_each_node_that_the_cluster_still_waits_for` |
| `status` was green with a failed program, a dead metadata node, or a bookie that had just lost its disk. | It listed no program's state, and its count of ledgers was up to 5 s old and left open ones out. | Tests waited for green, and none required red. | `status_names_any_node_that_is_down_and_is_green_again_once_it_has_caught_up` |
| Any user of the machine could list every URL, or pose as an anchor and be sent the secrets. | [Loopback was trusted](../loopback.md). | It was meant, and a test required it. | `no_port_tells_a_caller_without_credentials_anything_of_a_program` |

## Effects and upstream connections

Found by an independent review.

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| An effect that had arrived was reported as "not sent". | [The next anchor knew nothing of earlier attempts](../effects.md#what-the-guest-is-told-revisited). | They read a 502's status and not its words, and servers were never down. | `an_effect_that_arrived_through_a_dead_anchor_is_never_reported_as_not_sent` |
| A resend's 503 invited the SDK to repeat the effect under a new key. | The same. | Their guests never retry. | `a_servers_error_invites_no_retry_if_an_earlier_attempt_may_have_been_carried_out`, `an_anchor_with_no_room_invites_a_retry_only_of_a_first_attempt` |
| A tool that took 15 minutes was called again. | A timeout counted as a lost connection. | No fake server was that slow. | `a_tool_is_waited_for_as_long_as_the_guest_waits` |
| So was one that answered with 130 headers. | So did an answer that could not be parsed. | Bad answers were fed to the parser alone. | `an_answer_counts_however_many_headers_it_has_and_even_if_it_cannot_be_read` |
| One program read another's API key and prompt, and one got another's answer. | [Idle connections were shared](../sharing-upstream-connections.md), and TLS sessions too. | Every fake server read each body to its end. | `a_connection_serves_its_own_program_again_and_never_another`, `no_tls_session_is_resumed_for_another_program` |
| A body could be a second request, with any `Host`. | We checked only that it was framed in one way. | The same. | `no_request_follows_a_body_that_the_server_may_take_for_its_start`, `a_request_is_isolated_if_its_unread_body_could_pass_for_another_and_a_prompt_is_not` |
## Stored formats

The first two were found by an independent review, and the others by [looking for their like](../stored-formats.md).

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| Reordering a field would have stranded every sleeping program. | Checkpoints were the runtime's working types. | Every test read what the same build had written. | `every_type_of_level_1_has_the_layout_that_is_checked_in`, `a_core_module_stored_at_level_1_goes_on` |
| An executor that met a newer chunk, entry or layer marked the program `diverged`. One that met a newer checkpoint or module gave it up, until it was `failed`. | The version was read before the checksum, or was outside it, so newer could not be told from damaged. | No test had a second version. | `an_entry_or_a_chunk_of_another_level_is_refused_and_not_called_a_divergence`, `a_program_that_no_executor_can_read_waits_with_its_state_until_one_is_upgraded` |
| An executor would have run a module that was too new for it, from another node's compiled code. | The module's version was checked only when compiling. | Likewise. | `compiled_code_of_a_module_of_another_level_is_not_loaded` |
| A checkpoint with a sound checksum and a wrong number made the host panic later. | Nothing checked that its parts agreed. | Damage tests stopped at the checksum. | `no_state_of_a_core_module_makes_the_host_panic` |
## Verdicts that depended on something other than the program

The first three were found by an independent review, and the last by looking for more like the first.

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| Faithful replays were declared diverged when their pages came from a slow disk. | Replay had [a limit in time slices](../no-verdict-by-the-clock.md), which pass while a guest waits for a page. | No test's replay was much slower than its recording, and in the simulation no time passes while a guest runs. | `a_faithful_replay_succeeds_however_many_more_time_slices_it_takes_than_its_recording` |
| A user's bytes were acknowledged, and after a failover the page's old contents came back. | A page counted as changed only if its [unkeyed hash](../hashing-pages.md) had. | Pages were filled with random or numbered bytes, never with chosen ones. | `bytes_chosen_to_collide_with_what_a_page_held_are_captured` |
| A deep recursion worked, and overflowed when it was replayed. | [The native stack was the limit](../stack-depth.md), and each capture emptied it. | Tests asked whether an endless recursion overflows, and not at which call. The fuzzer kept away from the limit on purpose. | `a_stack_overflows_at_the_same_call_however_often_it_is_saved_or_moved` |
| A program that no executor could run was `failed` if they gave up quickly, and retried for ever if slowly. | Give-ups were forgotten after a minute. | The count had no test. | `a_program_that_no_executor_can_run_does_not_fail_but_waits_and_says_why` |
## Found by damaging the checkpoint store

An independent review found the first two, and [fixing them](../auditing-the-store.md) the rest. The checks missed
them all for one reason: the simulation excused any program whose layer it had corrupted, its executors had no
disks, and chaos never touched the store's.

| Symptom | Cause | Test |
|---|---|---|
| One flipped bit in the store destroyed a healthy program. | Before it slept, its owner downloaded the layer and saw that it was bad. That only marked the file as unverified, and the download counted as a success. | `a_flipped_bit_in_a_layer_that_only_the_store_has_is_replaced_before_the_program_sleeps` |
| After the store was emptied, `status` was green, and the next failure killed sleepers. | Only a program that wrote a checkpoint looked for its earlier ones. Executors kept machine code, but not the modules. | `an_emptied_store_gets_back_its_sleepers_modules_and_machine_code` |
| A standby deleted a good checkpoint when the store lacked the one that replaced it. | It stopped short only if the store was unavailable. | `a_standby_keeps_its_layers_when_the_store_lacks_those_that_replace_them` |
| An idle program's fallback, and the journal behind it, were deleted for a checkpoint that was corrupt. | Nobody had read that back. | `the_fallback_stays_until_the_latest_checkpoint_has_been_read` |
| A move, a drain or a restart deleted an executor's files, though they might be the last. | The store was assumed to have them. | `drain_puts_back_what_only_that_executor_had_a_good_copy_of` |
| A program was `diverged` while another executor had a good copy. | The executor that could not restore it gave the verdict alone. | `a_program_waits_for_the_executor_that_comes_back_with_its_last_copy` |
| A program whose module was lost became `failed`. | Executors that lacked the code gave it up five times. | `a_lost_module_fails_no_program_and_is_a_problem_until_it_is_deployed_again` |

A second look, at what that work had left open, fixed these.

| Symptom | Cause | Test |
|---|---|---|
| A program was `diverged` though an executor that had been down for over a minute had a good copy. | The wait for it [had a time limit](../auditing-the-store.md#when-nobody-has-a-copy), and the test waited for half of that. | `a_program_waits_for_the_executor_that_comes_back_with_its_last_copy` |
| A program was `failed`, and its users closed, for five disk errors, modules that did not load, or releases ordered by a leader that then died. | Giving a program up counted against it, though every reason to is a machine's. Tests required it. | `a_program_that_no_executor_can_run_does_not_fail_but_waits_and_says_why` |
| A program went back and forth between two idle executors that could not run it, while a busier one could. | Only the last to give it up was avoided. | `a_program_finds_the_one_executor_that_can_run_it_though_that_is_the_busiest` |
| A program that trapped after two bad writes to the store lost its state (seed 109). | [Nobody had read them back](../auditing-the-store.md#a-trap-takes-the-memory), and the simulation had been narrowed to pass. | `programs_outlive_a_store_that_corrupts_and_loses_what_they_write` |
| A journal or store node whose registration failed stayed alive and never served, until somebody killed it. | BookKeeper starts the thread that ends its process only after it has registered. It takes a restart during a pause of ZooKeeper. | `a_bookie_that_cannot_register_exits_and_can_be_started_again` |
| A full cache, or a restart with a smaller one, could delete a last good copy. | It evicted its oldest file. No cache in a test of the cluster was ever full. | `a_full_cache_takes_nothing_more_and_gives_up_nothing_even_if_its_budget_shrinks` |
| `status` was green while standbys had none of their programs' layers. | A standby counted from when it was chosen. | `a_new_standby_counts_once_it_has_the_layers_and_is_not_waited_for_at_each_checkpoint` |
| A program was lost after the store was emptied and the leader changed (seed 41). | Its standby deleted the last copies of its layers for a checkpoint that a deposed leader never saved. | `a_standby_keeps_the_layers_that_the_metadata_names_until_their_replacement_is_saved` |
| The store had the only copy of a failed program's state. | Every program that ended lost its standby. | `a_failed_program_has_a_standby_that_can_repair_the_store_until_it_is_removed` |
| After a change of leader, `status` was green with corrupt objects in the store, and nobody repaired them. | Damage was kept in the leader's memory, and a listing shows only what is missing. | `a_new_leader_knows_of_corruption_that_has_not_been_repaired` |

## Found once the checks excused less

An independent review found the simulation's [excuses too wide](../excuses.md). Narrowing them showed the first three within 7,000 seeds.

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| A faithful replay diverged (1 seed in 1,800). | Host calls that observed and said nothing ended in no chunk, so a draft or checkpoint could be a few calls ahead of the journal. An incarnation that was restored without it wrote its first record at an earlier call, and a later restore with it could not place that record. | The next try, without drafts or from the fallback, succeeded, and only a program's outcome was judged. | `a_checkpoint_is_never_ahead_of_the_journal_even_by_calls_that_observe_nothing` |
| `undrain` returned, and the node stayed drained (1 seed in 5,000). | A leader that had been deposed without knowing it had never heard of the drain. With nothing to save, it said that it was done. Any command could do that. Each now waits for a commit that began after it. | Before it looked at the cluster's health, the simulation undrained every node once more. | `a_deposed_leader_does_not_call_a_command_done_because_it_has_nothing_to_change` |
| An anchor that was cut off from the controllers alone was declared dead, and its users waited for the partition to end (4 seeds in 5,000). | Executors restarted meanwhile. The anchor took links only from the boots on its last list, so none reached it. It now [takes newcomers](../excuses.md#letting-an-anchor-take-links-from-executors-that-it-has-not-heard-of) while it has no controller. | Long faults came singly, and stalls were not timed in storms. | `programs_go_on_through_random_faults_while_no_controller_reaches_their_anchor` |
| Users waited for a partition to end, with a second controller idle (1 seed in 4,000). | The leader restarted while cut off from every executor. [Only losing executors](../fencing.md#a-leader-that-can-finish-no-failover) made a leader resign, and this one had never had any. Its log was full of failed seals, which we first took for the cause. | The same. | `a_leader_that_no_executor_has_ever_reached_resigns_if_there_are_programs_to_run` |
| A replica that diverged was not reported as revoked, nor was a replay that was begun again on fresh copies. A zombie whose layers had rightly been deleted could be. | Only an owner's turn to another lineage was reported, whatever the reason. | Nothing read those reports. | `a_trusted_copy_that_is_found_damaged_in_a_replay_gives_way_to_the_stores` for the second. The simulation and the lab fail on a false report. |
| The test cited for seed 1050318 passed without its fix. | The program has to be stopped between the partition and its failover, and the test stopped it at any time in eight seconds. | Nobody had seen it fail. Its successor switches the relay off, and passes only if a seed notices. | `without_a_relay_users_of_a_stopped_program_wait_until_a_controller_reaches_their_anchor` |
| Trimming a log to the latest lineage's floor, past the fallback's, failed no test. | Every test set the two floors to one position. | [No mutation testing](../mutation-testing.md) had been done. | `a_live_log_keeps_what_only_a_fallback_needs` |
## Messages and metadata

The first was found by an independent review, and the others [while fixing it](../format-level.md).

| Symptom | Cause | Why the checks missed it | Test |
|---|---|---|---|
| An executor with 64 MiB of specs never obeyed a controller again. | One message held them all, and only its receiver knew of a limit. | Tests had many programs or large specs, never both. | `an_executor_with_over_64_mib_of_specs_obeys_the_next_leader` |
| Lists of modules and of retirements had no bound either. | The same. | The same. | `any_number_of_modules_reaches_an_executor_in_pages_and_a_deploy_still_ends`, `any_number_of_retirements_reaches_an_anchor` |
| No controller could have led if listing the specs took over 10 s. | One time limit covered a whole listing. | Found by reading; it has not been seen. | None |
| Most of the controller's tests gave executors 150 ms longer than real ones get. | Their executors posed as an older version by default. | Both sets of limits were valid. | `a_silent_executor_is_replicated_and_then_evicted` |

## TypeScript, found by an independent review

| Symptom | Cause | Fix |
|---|---|---|
| Concurrent traces ran together, and LangGraph neither streamed nor paused. | There was no `AsyncLocalStorage`, and packages' builds for browsers do without. | [It follows `await`](../async-context.md): `web_apis_built_in_modules_contexts_and_exit_codes_are_as_in_node` |
| `toLocaleString` ignored `timeZone`, and `localeCompare` put `B` before `a`. | The engine has no locale data, and does not say so. | [The right answer, or an exception](../node-modules.md): the same test, and the next. |
| A rejection that nobody handled vanished, and errors named no line of the author's. | The engine reports rejections only at the end, and saw only the bundle. | `what_is_unsupported_throws_and_uncaught_errors_are_logged_with_file_and_line` |
| An upload of 2 MB took a second, and `request.signal` never fired. | `serve` ignored `Expect: 100-continue`, which curl waits a second for, and read nothing after the request. | `a_typescript_program_opens_websockets_takes_uploads_and_sees_users_leave` |

## Python's build

- Programs of one build drew the same numbers from NumPy and `uuid-utils`, whose generators had been seeded [during the build](../build-time-entropy.md).
  `no_two_programs_share_what_a_library_drew_at_random_during_the_build` guards it.
- pip judged markers for the author's machine, so `sys_platform == "linux"` held and `python_version >= "3.14"` did not.
  `extensions_work_or_fail_loudly_and_dependencies_are_chosen_for_the_target` guards it.
## Failure detection

| Symptom | Cause | Fix |
|---|---|---|
| A frozen executor stalled users for 1.3–1.8 s. | Three extra timeouts added up. | [One rule](../failure-detection.md): `a_frozen_executor_is_evicted_as_soon_whatever_came_before` |
| Healthy executors were evicted at 0.5% packet loss. | Heartbeats waited behind TCP's retransmissions. | They are datagrams: `half_an_hour_of_packet_loss_evicts_nobody_thanks_to_datagrams` |
| An executor that was cut off from the bookies stalled users for 5.5 s. | One timeout covered that and the end of an outage. | A lone stall gets 1 s: `an_executor_that_alone_fails_is_evicted_in_time_for_its_users` |
| A simulated program stalled for good on an executor that had lost an anchor and the metadata store. | Restores were taken back only from an executor without the checkpoint store. | They are taken back from any that is cut off: `a_program_leaves_an_executor_that_lacks_an_anchor_even_in_mid_restore` |
| A journal that was unevenly slow got healthy executors evicted, and a cut near an election took 5 s. | A slow commit and a lost one looked alike. | [The log probes its bookies](../failure-detection.md#slow-or-out-of-reach): `a_journal_that_is_slow_for_all_but_unevenly_evicts_nobody` |
| A restore waited for a partition to end. | An executor without the metadata store did not say so. | `a_program_that_fails_over_to_an_executor_without_the_metadata_store_goes_on_elsewhere` |
| Users of a removed program waited for good, at an anchor that no controller reached. | A new leader passed on only the endings of programs that still had records. | `the_next_leader_passes_on_the_ending_of_a_program_that_has_been_removed_meanwhile` |
| With an emptied store, executors with empty disks compiled for 23 and 31 s. | The audit did not put back machine code. | `an_emptied_store_gets_back_its_sleepers_modules_and_machine_code` |

## Found by reviewing upgrades, forks and egress

| Symptom | Cause | Fix |
|---|---|---|
| Under load, a rescued fork kept its parent's spoilt state. | On trial, a fork that waits for an answer seems well. | [Trials have no egress](../forking-programs.md#which-wait-a-rescue-goes-back-to). |
| After an upgrade put a wildcard in a private host's place, a program could go on using its idle connection. | The pool did not know how a connection was dialled. | `a_wildcard_is_not_given_an_idle_connection_to_a_private_address` |
| `%%32%65` and overlong UTF-8 passed an `allow` rule. | Paths were searched for known traps, and never decoded. | `dots_cannot_hide_in_a_second_encoding_an_overlong_one_or_spaces` |
| On a NAT64 network, a wildcard could reach a node's own public address. | Only one of three checks knew that spelling. | They share one function. |
| A user could have an anchor copy 2 GB with 1.5 MB of one-byte TLS records. | A partial message was copied for each. | It stays in place. |
| Under a limit on file sizes, a download panicked. | Files in memory obey it too. | `nothing_is_lost_when_the_file_refuses_to_grow` |

## Found by a soak

| Symptom | Cause | Fix |
|---|---|---|
| Each executor boot left znodes for ever. | A deleted log's mark was all that kept its zombie from making it again. | The writer counts its ledgers, and the mark goes after 15 minutes: `zombie_cannot_revive_a_log_of_which_no_trace_is_left` |
| A controller still had 106 MB after 1,500 large programs were removed. | glibc kept it. | It trims its heap, and kept 19. No test guards that but the soak. |
| A metadata node's disk grew for hours. | It took a snapshot every 100,000 writes, and keeps three. | A small ensemble takes one every 10,000. |

## Found by draining a guest that never blocks

On an overloaded machine, `drain` never finished: [each round of the move was longer than the last](../live-moves.md#a-program-that-outruns-its-replica).
`a_program_that_outruns_its_replica_is_released_and_goes_on_from_its_newest_checkpoint` and
`a_replica_that_is_far_behind_starts_again_from_the_newest_draft` guard it.

## Four failures that were never explained

Each was seen once, and its logs are gone. So none has a proved cause, and this is only what has been found since.

| What was seen | What would fit | What was tried |
|---|---|---|
| One chaos run in 14 [ended two programs](../a-replicated-checkpoint-store.md#faults) for want of a good copy. | The lab took the last copy itself, which the logs suggested. But bugs that end the same way were in that code too: [a copy discarded for an unread repair](last-copy-discarded-for-an-unread-repair.md), [a standby that deleted layers too soon](standby-deletes-layers-of-a-commit-in-flight.md) and [a good copy that was never read](good-copy-is-never-read.md). | All of those are fixed. After the lab's fix, 14 runs of 14 passed, two with that seed. That shows little at such a rate, and a seed does not fix the timing. The code that drops copies has since been [mutated](../mutation-testing.md), which found gaps in its tests and no further bug. |
| An executor vanished, with nothing in its log or the kernel's. | A `SIGKILL` from another test, whose dead node had had that pid. A panic, or a kill for memory, would have left a line. | Four more runs did not show it. The lab now checks a process's start time, and has a test of that. |
| On an overloaded machine, [a healthy executor was evicted](../reviewing-the-promises.md#after-drafts-and-quicker-evictions), in one run of 29. | Its heartbeat thread got no core for 250 ms, which [evicts by design](../failure-detection.md#what-it-costs). | The tests of partitions were run two clusters at a time on three cores, at load averages of up to 400. No executor was evicted that a fault had not touched, so it was not reproduced. What held up that thread is not known. |
| A [benchmark](../benchmarks-up-to-0.3.0.md) failed the lab's checks at a load average of 320, and its report was lost. | Its executor fell silent three times, so a user may have waited for over 30 s. Under a load average of 980, another run stalled one for 29 s. The lab's own model could also [lose a last write](#a-reset-that-the-lab-made-itself) on a starved machine. | The three runs after it passed. It has not been run at that load again. A wrong answer cannot be ruled out, since which check failed is not known. |

## Still open

- The independent reviews of the fixes after 0.3.0 each end with what they left: [calls](../review-of-calls.md), [children and secrets](../review-of-lifecycle.md), [custody](../review-of-custody-and-the-controllers-parts.md),
  [disks, anchors and Python](../review-of-layers-disks-anchors-and-python.md), and [TypeScript and Go](../review-of-typescript-and-go.md). So does [the fix for dropped answers](dropped-answers-delay-the-collector.md).
- In one of four chaos runs on three starved cores, a program ended as diverged for want of a good copy of a layer, while the lab was corrupting the store's objects.
  The logs fit a race that has [since been closed](layer-went-bad-after-it-was-verified.md) wherever caches have room. That is not proved.
- Two runs of `dirty-heaps` on one machine failed. In the one whose report survived, some users waited for over 30 s. The disk that all nodes shared had about 9 GB free when
  it was looked at, and may have filled. Two later runs, on a newer build, passed. The cause is not known.
- In one of three [surges](../shedding-load.md#what-was-measured) at twice the cluster's capacity, an executor was evicted and users waited for over 30 s. [Part of the cause](overloaded-executor-is-evicted.md) has since been found.
- A soak of 36 minutes, with 92 faults, broke no promise. Journal nodes' disks stayed at 107 to 114 MB, so the 62 MB an hour that a review saw did not recur, and
  ZooKeeper's node count levelled off. Store nodes' disks grew from 0.8 to 2.1 GB, [by the modules that the soak deploys](../store-disks-in-a-soak.md). These had not levelled off yet: journal nodes' memory (152 to 216 MB), a controller's (5 to 31 MB), some
  executors' memory and disks, and metadata nodes' disks, which are purged once an hour. Only a longer soak can tell which of them leak.
- A second soak, of 40 minutes at fc73ed3, deployed nothing. Failovers took 59 to 242 ms throughout, and the disks of journal nodes, store nodes and executors stayed about level. These still rose: journal nodes' memory
  (180 to 232 MB, under a heap limit of 512), executors' (61 to 100 MB, ever more slowly, and mostly freed), metadata nodes' disks (1 to 11 MB, before their first purge) and ZooKeeper's node count (4,723 to 7,042, mostly tombstones, which are capped).
  After a burst, two executors kept about 72 threads in place of 32.
- One effect in 9,843 reached the model twice, 50 ms apart, though no anchor died and its program did not move. It had the same key and body, so guarantee 7 held. It is not known which end broke the first connection.
- One run in three of `crash-at-peak` at 698a91b [stalled bystanders for 5.7 s](../benchmarks-up-to-0.3.0.md#what-the-fixes-of-030-cost). The cause is not known.
- In one run of `after_a_power_cut_status_names_each_node_that_the_cluster_still_waits_for`, at a load average of over 200, a journal node logged "starting BookKeeper" and nothing more, and never opened its port.
  Whether its process had hung or been killed was not recorded, and other clusters were being killed on that machine. About 500 further starts of journal and store nodes, and 1,300 checks of an index, did not show it again.
- After one storm at 1eb5a11, on an overloaded machine, `status` took 109 s to turn green, since two journal nodes each had two ledgers left to check. No user waited. The cause is not known.

## A reset that the lab made itself

One chaos run in six, at a load average of 130, failed with "a turn failed although its anchor lives". Its logs showed the program waking at 105 s for no user. That is
when Go would close a connection that had been idle since 15 s, and with that seed the model breaks off in the next turn. The checker allows such a turn to fail only once the user has all its events.

The model slept for 1 ms before it broke off, so that hyper would write the last events. But hyper discards what it holds when a body fails, and it writes only when the body has to wait.
A thread that loses its core while it sets the timer may find that there is nothing to wait for. The model now waits until hyper has let go of the bytes: `a_stream_breaks_only_after_all_its_events_have_been_written`.

| Answers broken off | Lost their last write |
|---|---|
| 4,930 under chaos, at a load average of about 40 | 0 |
| 34,771 to native harnesses, on two starved cores | 0, which nearly made us drop the idea |
| 5,921 under chaos, with the lab and the cluster on three cores beside twelve busy loops | 4 |
| 11,776 in two more such runs, with the fix, and on a somewhat newer cluster | 0 |

## Found by a property test, late

An egress rule for `http://[%]` was accepted, and stored without its brackets, in which form it could not be read back. The test had
passed hundreds of times before it drew that. Brackets are now refused around anything but an IPv6 address.

## Found while replicating the checkpoint store

- An independent reading found nine defects, none of which lost an object to one node's failure. They are
  [listed with their fixes](../a-replicated-checkpoint-store.md#what-a-review-found).
- ZooKeeper gave a follower 4 s to join, and an empty one needed 3.3 s for 60% of the tree that 40,000 programs make.
  A large heap [now allows 20](../a-replicated-checkpoint-store.md#the-load-on-zookeeper). No test guards that.
- Chaos could [take the last good copy](../a-replicated-checkpoint-store.md#faults) of an object, once damaging the store took seconds. That is the likeliest
  cause of one failed seed in 14, and is not proved: two faults of store nodes in quick succession would fit too.
- The test of a hanging store's `/healthz` hung itself, once the lab's pause stopped a node's exporter along with its server.
