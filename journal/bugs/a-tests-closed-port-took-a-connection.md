# A test's closed port took a connection

**How it showed.** The first full run of CI on the fixes of `fa16bc80` failed one test of 2,540, `a_real_connection_blocks_or_does_not_as_in_cpython`. The wrong side was the *native* Python, which raised a `TypeError`:
one of its 900 connections to a closed port had succeeded, and it could not sort `None` among the errors' names.

**The cause.** The test took the port of a connected client as its closed port, since nothing can listen there. But Linux gives a port that `connect` has chosen to other clients too, if their destinations differ.
A client that is given the very port that it dials connects to itself. In a namespace of its own, that happened to 13 of 150,000 connections, which makes about 7% of this test's runs. The first guess, that another test had begun to listen there, was wrong.

**The fix.** The test holds the port with a socket that is bound and does not listen, and `connect` never chooses such a port: none of 150,000 connections succeeded. TypeScript's test of dials had the same trick, and now shares the function. No assertion changed.
