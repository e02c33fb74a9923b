# `logs --follow` skipped output after a rewind

**Found by** an independent review.

**How it showed.** New output was not shown until it had passed the old offset, so as much was skipped as the discarded turns had printed, with no warning.

**Cause.** A rewind sets the console's offset back. The API answered with the larger of the two offsets, and the command noticed only jumps forward.

**Fix.** Each answer has a header that changes with a rewind. The command then says that the program was rewound, and prints the log again from its start. Comparing offsets is not enough, since new output may pass the old offset between two polls.

**Test.** `following_a_log_shows_what_is_printed_after_a_rewind`.

**Cost.** What was printed before the moment is shown twice, because the leader does not know the moment's offset.

**The first fix had a race,** which its test met in the first full run. The rewind was read before the log, and a reading could then wait through a rewind until the program's end, so the follower stopped with nothing. The rewind is now read before and after, and the log again if they differ.
