# Rescues were refused, or lacked answered turns

**Found by** an independent review of upgrades and forks, and by one that checked a record of clients' requests.

**How it showed.** With no fault:

| The failed program | Its rescue |
|---|---|
| Computed for 0.3 s in Go, and panicked | Was refused after half a minute |
| Wiped its notes, computed for 0.1 s, and exited unless its user had gone | Began inside that turn, with no notes |
| Got 32 requests while it lingered after its panic | Was refused |
| Had a viewer of an event stream, or a raw connection, whose loss it took for fatal | Lacked every turn since that was opened |
| Got three harmless messages in one piece with the fatal one | Lacked all three, though they had been answered |
| Spoilt its state, slept for over a second, and failed | Had the spoilt state, and failed too |

`cp` also confirmed a file for a program that had exited and was lingering. No rescue can have that, so such a write is now refused.

**Cause.** The search knew only chunks. It took any that began with a record for a wait, tried the last 32, and went back until a fork survived for a second. It guessed from the streams whether it was passing a finished turn.

**Fix.** [The search now knows turns](../rescuing-by-turns.md), and never goes back past the last one before which the program was sound.

**Tests.** `each_message_that_the_guest_reads_is_a_turn_and_a_fork_between_two_can_be_replayed`, `a_rescue_begins_before_the_fatal_turn_however_long_that_computes_or_sleeps`,
`a_rescue_has_the_messages_that_came_in_one_piece_with_the_fatal_one` and `no_file_is_copied_into_a_program_that_has_exited`.

**Cost.** See the design. Some rescues that used to lose turns are now refused.
