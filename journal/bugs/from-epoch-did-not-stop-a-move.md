# `from_epoch` did not stop a move

**Found by** independent reviews of the operator's tools and of limits.

**How it showed.** A repeated `migrate` with `to` and `from_epoch` undid a later move, and landed on a cordoned executor. One with `from_epoch` 5000 moved a program 514 times.

**Cause.** The goal was "is on `to`" or else "is past `from_epoch`", and nothing compared `from_epoch` with the present epoch.

**Fix.** A move is done once an incarnation after `from_epoch` has been on `to`. If the record's eight past incarnations do not reach back so far, it is refused. So are an epoch that
the program has not reached, for `retry` too, and a cordoned destination. A move that still waits when a later one finishes goes on only if its caller asks again.

"Done once any later incarnation was migrated" is simpler, but of two racing moves the loser would report success with the program elsewhere.

**Cost.** `migrate --to` a cordoned executor needs `uncordon` first.

**Tests.** `a_repeated_move_does_not_undo_later_ones`, `an_epoch_that_the_program_has_not_reached_and_a_cordoned_destination_are_refused`.
