# A closed port looked open under `tls://`

**Found by** an independent review.

**How it showed.** `connect` succeeded, and the first read or write failed.

**Cause.** The anchor waited for the program's first bytes before it dialled, to name their protocol in its handshake, so the host could not let the program wait. [We had written](python-connected-to-a-closed-port.md) that this has no fix. But only the handshake needs those bytes.

**Fix.** The anchor makes the TCP connection, says so, and then waits for the bytes and shakes hands. The host lets a guest wait once its journal shows level 5, so older journals replay as they ran. Modules that ask for the wait under `tcp://` need no new build.

**What is left.** A handshake that fails, as for a bad certificate, still shows at the first read or write. To wait for it, the anchor would have to guess the protocol for every connection, and shake hands again where it was wrong. `known-issues/corners_differ_from_native.py` shows it.

**Tests.** `connecting_to_a_closed_port_fails`, `a_journal_from_before_level_5_replays_with_no_wait_under_tls` and `a_program_hears_that_its_server_is_reached_before_it_speaks_and_before_the_handshake`.
The first used to call the import `connect`, which no SDK has used since 0.5.0 and whose meaning is that it does not wait. It now calls `dial`, as Go does.

**Cost.** A `connect` under `tls://` takes a round trip and one more record. If the first bytes then take over 100 ms, the anchor guesses the protocol, and a wrong guess costs a second connection. Neither was measured.
