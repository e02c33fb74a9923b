# Two tests drew the same loopback network

**How it showed.** Of 211 runs of one test, 14 at a time, two failed together. The nodes of one could not listen, and it added to the other's counter.

**Cause.** Tests with fixed ports each drew one of 64,516 networks `127.B.C.0/24`, and claimed nothing. Among 32 tests at once, two share one in about one run of 130.

**Fix.** `Loopback::claim` holds a port on the network for as long as the test has it. No limit, timing or workload of a test changed.

**Test.** `a_network_that_is_drawn_twice_is_given_out_once`.

**Cost.** None.
