# A listing of turns took gigabytes

**Found by** an independent review.

**How it showed.** A program made 100 turns of 1,000 calls with long URLs. Each listing had 103 MiB, and eight at once took the leader to over 1,000 MiB and the executor to 1,700.

**Cause.** A listing was bounded in turns and in calls, and any number could be under way.

**Fix.** It ends after 8 MiB of calls, and says that there are more, which the command and the dashboard already follow. A rewind must count every call that it leaves behind, so its listing keeps all turns and only counts the calls past the bound.
Listings wait in the queue for replays. The leader takes the first 64 KiB of an answer, and the rest only once it has [room](../pools-and-shares.md), which it keeps until the answer has been sent.

**Test.** `a_listing_is_bounded_in_bytes_and_says_what_it_leaves_out`.
