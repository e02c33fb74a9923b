# The waiting message of a resuming user who left was lost

2027-01-10. Found by an independent review.

**How it showed.** A resuming user sent a message that had to wait for admission, and then left. If the program slept or moved meanwhile, it never got the message. A plain user's arrived.

**Cause.** A sleep or a move drops what waits, since the anchor sends it again. But an anchor gave a resuming user's stream up as soon as the socket was lost, counting on the user to send it again.

**Fix.** The anchor still tells the program of the loss at once. If some input is not acknowledged, it keeps the stream, and says that input and the loss again at each attach. The program answers the loss with `Release`, which follows the journal.

Letting the message in when its user leaves was the other way. It would let any user pass a quota, and would not survive a crash.

**Test.** `the_last_input_of_a_resuming_user_who_has_left_is_kept_until_the_program_releases_it`.
