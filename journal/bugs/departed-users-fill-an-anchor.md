# One program's users filled an anchor's memory

**How it showed.** 600 users each posted 3 MB to a program that was computing, and left. They held 1,205 MB of the anchor, and 4,096 could have held 8 GiB.

**The cause.** Each buffer had a limit of its own, and nothing limited their sum. The same held for answers that are read ahead, and for WebSocket frames
that a program begins and never finishes, at 4 MiB each.

**The fix.** All that a stream holds beyond 64 KiB counts against its program's share of a budget, by the rule that requests already had (`anchor/src/budget.rs`).
A buffer grows only while it is smaller than what is left of that share. Otherwise the sender waits, or the frame goes out in pieces. Nothing is dropped. It is a second
budget of the same size, so that input which piles up in a stall gets no effect refused.

Every stream may hold 64 KiB, so that each can always go on. The host therefore takes an answer that it holds back out of its stream at 32 KiB, where it had waited for 512.
A buffer that was drained to its very end also kept its whole allocation, and no longer does.

**Tests.** `the_users_of_a_program_that_reads_nothing_hold_only_its_share_even_once_they_have_left`, `frames_that_a_program_never_finishes_are_held_back_only_within_its_share`
and `a_large_buffer_is_freed_even_if_what_is_left_lies_at_its_very_end`. With real processes and `--requests-mib 64`, the anchor now grows by 65 MB.

**The cost.** An anchor can use twice `--requests-mib`, and beyond that up to 96 KiB for each connection. Held answers of over 32 KiB are copied once more, and count towards
the program's 64 MiB of them. While a program is over its share, a chunked body with over 32 KiB of framing between two bytes of content can stall. Speed was not measured.
