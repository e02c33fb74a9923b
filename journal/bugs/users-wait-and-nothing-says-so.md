# Three troubles that neither `status` nor a gauge showed

An independent review found each by running a cluster as an operator would. In each, the node that knew told nobody.

## Users waited while `awaited_programs` read 0

**How it showed.** Eight sleepers of 80 MB shared an executor of 512 MiB, and all were woken. Three or four were stopped to save the
executor, and had nowhere to go. Their users waited, and the anchor's gauge read 0 in four samples of four.

**Cause.** An anchor took a program to be there for as long as the link of its last `Attach` was open. A link belongs to the executor, so
it outlives any one program. The gauge worked only when the executor died.

| Option | |
|---|---|
| Count streams with input that is not acknowledged | A guest that is busy, or reads slowly, looks the same. A user in the middle of an answer has no such input. Not built. |
| Have the supervisor announce, on its tick, which programs are not live | A worker attaches while its status is still `Restoring`, so the notice could overtake the `Attach`, and the gauge would stick. Not built. |
| The incarnation sends `Absent` on the path of its `Attach` | Chosen. The gate keeps the two in order. |

It is sent when a wake begins, when a replay is revoked after attaching, and when the incarnation ends. The anchor believes it only from the
link and epoch of the last `Attach`, and it fences nothing. The same run now reads 3, 4, 4 and 4, which each time was the number of programs that waited.

**Cost.** One small message to each anchor for each wake, beside the two attaches and their answers that a sleep and a wake already take. It was not measured.

## A full program turned users away under a green status

**How it showed.** 260 users held requests open on one Go program. The last four got a 503, and `problems` was empty.

**Where to look for it.** The host refuses the 257th connection before the guest hears of it. The worker could report that it is full, but that
takes a new field through the runtime, the worker, sleepers and the executor, and misses the anchor's own limits. The anchor already sees every
refusal, as a `Reset(Unreachable)` on a user's stream, in any language and from any incarnation. So it keeps the list, and repeats it to the leader twice a second.

**When it ends.** Three seconds after the program has closed a connection at that anchor, or has taken a later user there. Otherwise it ends a minute
after the last refusal, since the program may have made room at another anchor. So a full program that nobody visits is not reported. In the same run, `status` named the
program, and was green 3.9 s after the users had left.

## An executor with another host's certificate got no drafts

It dials the controller and the stores, and those check only its role. Owners dial *it*, check the name, and fail quietly, so every failover to it replayed
from the checkpoint. It now checks at start that its certificate is for the host that it advertises. A reload on `SIGHUP` makes the same check, and keeps the old certificate.
An executor without `--listen` advertises nothing, and is not checked.

## Tests

`a_program_is_awaited_from_when_its_executor_says_that_it_is_absent_until_it_attaches`, `anchors_are_told_that_a_program_has_left`,
`anchors_are_told_that_a_sleeper_answers_nobody_while_it_is_woken`, `a_program_that_turns_a_user_away_is_reported_until_soon_after_it_has_made_room`,
`a_program_that_turns_users_away_is_a_problem_for_as_long_as_an_anchor_says_so`, `an_executor_does_not_start_with_another_hosts_certificate`,
`a_certificate_is_not_renewed_with_another_hosts`.
