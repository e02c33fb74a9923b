# A slow listing was taken for a dead metadata node

**Found by** an independent comparison of the code with ZooKeeper.

**How it showed.** With 600,000 keys behind 100 Mbit/s, a controller abandoned its listing about 60 times in 21 s.

**The cause.** A listing is one answer, and the sign of life that a session asks for waits behind it. After about 300 ms the session was replaced, and the listing began again.

**The fix.** Listings have a session of their own. Its patience with a silent server grows with each failure of a call, from 0.2 s to 1.6 s and then to the request's own limit.

**Not chosen.** A long patience from the start, which each frozen server would cost. Counting bytes as life, which the client library does not show.

**Tests.** `a_listing_that_arrives_slowly_is_not_taken_for_a_dead_server`.

**Cost.** One more session for each process that lists. A slow listing is still begun two or three times.
