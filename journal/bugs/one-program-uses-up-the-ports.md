# One program used up an anchor's ports to a server

**How it showed.** A program opened and closed 40,000 connections. Of another app's 40 calls to the same server, 10 failed.

**The cause.** The kernel keeps a connection's local port for a minute after the close, and nothing limited how fast a program dialled. By reading, calls to children
did the same to every server at once: each listened on a new port, and no dial can use such a port until its minute is over.

**The fix.** The ports to each server are shared out by the rule for memory (`anchor/src/egress/local_ports.rs`). A port counts from the dial until a minute after the close, except over
loopback, where Linux uses it again after a second. A program at its share waits, and that time does not count against its dial's 10 s. No port is freed by a reset. Calls to children share one listener.

**Tests.** `a_program_that_dials_quickly_waits_and_leaves_ports_to_that_server_for_the_others` and `calls_to_children_take_no_listening_port_each_and_survive_a_stranger`. With real processes, all 40 calls succeed.

**The cost.** With Linux's default range, one program gets about 10,000 new connections a minute to one server through one anchor, and one app 21,000, though each of its programs still gets 4.
That holds even if the server closes first, or has several addresses. A wider `ip_local_port_range` raises both. Two names of one server are counted apart, unless a wildcard allows them, and a successor in place counts afresh.
