# A flood of 1xx heads froze an anchor

**How it showed.** A program that wrote endless `HTTP/1.1 102` heads to its users stalled another app's user for 45 s, and for as long as it went on. A server could do the same to the
program that called it, and when the effects left the frozen anchor they froze the next.

**The cause.** To size its list of headers, the parser counted the lines of the next 64 KiB, however short the head. A 14-byte head thus cost as much as 64 KiB did. The anchor
also took all of a stream's window in one turn, under its lock, as long as none of that was for the user. And nothing limited the number of heads.

**The fix.** Parsing looks at nothing after the head. A head that comes in pieces is parsed again only once it may have ended, which also covers a stranger who sends one byte
by byte. A session takes one slice in a turn. `ResponseReader` serves both directions, and allows 1 MiB of interim heads before an answer. The limit is not a small count, because a
slow tool may rightly send `102 Processing` for hours.

**Tests.** `a_program_that_floods_its_user_with_interim_heads_is_cut_off`, `a_server_may_send_hours_of_interim_heads_but_not_a_flood` and
`a_long_head_that_comes_byte_by_byte_is_not_parsed_again_for_each`. With real processes, the neighbour's worst stall is now 0.3 s.

**The cost.** An answer after more than 1 MiB of interim heads becomes a 502. The state that an anchor hands over has changed. Speed was not measured.
