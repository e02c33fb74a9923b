# Peers could keep an anchor's thread, its log or its idle connections to themselves

**How it showed.** By reading each loop and queue that a guest, a user or a server can drive. None had been seen to harm a neighbour.

| Cause | Fix |
|---|---|
| A user who went on sending after an error was read without a pause, and so without a timeout, for as long as it kept ahead. | One read in a turn. The same for a request's head. |
| TLS key updates and empty records had no limit, and one read could hold 600 of them. | 32 in a row with no data either way are the most, as in other libraries. 32 records are opened in a turn. A handshake has 256 at most. |
| An effect's head was parsed again for each piece. | Only once it may have ended. |
| Each refused request or dial was a line in the log. | A program's first 100 are, and then each power of two. |
| One program's users could take all 8,192 places for idle connections. Everybody else's were then closed as their next request came. | The oldest makes room. |
| A user who did not read an error kept its connection for ever. | It has 75 s. |

**Tests.** `a_peer_that_floods_a_closing_connection_does_not_keep_the_thread`, `a_flood_of_records_without_data_is_an_error_and_any_number_between_data_are_not`,
`many_small_tls_records_that_come_at_once_are_all_read` and `the_oldest_idle_user_makes_room_and_one_that_has_left_takes_none`. The limits on the handshake, on parsing, on the log and on the unread error have none.

**The cost.** A peer that changes its key 33 times on a connection that carries nothing is dropped. Speed was not measured.

**What is left.** A program may have 4,096 users and 4,096 connections at an anchor, but an app's programs have no limit together except the anchor's descriptors. Streams take turns on a link one by one, and not
program by program. The fence of each program that an anchor has met, some hundred bytes, stayed until it restarted. It now goes once the program has been removed or put away, and no zombie can attach (`switchboard/finding.rs`).
