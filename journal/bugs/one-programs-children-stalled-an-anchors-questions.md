# One program's children stalled every question from its anchor

**Found by** an independent review of the limits.

**How it showed.** Under TLS, a program started and removed children, 200 at a time, with 60 KB of `env` each. Another app's tickets and children at that anchor waited for ever longer: 36 s when the test stopped, with the anchor at 439 MiB.

**Cause.** The leader answers only when it has a final answer, so an anchor repeats each request, at least every 500 ms. Each repeat was copied into one unbounded queue, and the leader reads 10 MB a second from an anchor's key.
Once the repeats alone exceeded that, the queue fed itself.

**Fix.** Children, tickets and lookups each had a loop for this, and now share `Questions::ask_until`. A question waits in its asker's task: behind its own program's, then behind one of each of its app's programs, then behind one of each app.
It is copied only when the uplink has room, and its pause begins after that.

Streams on a link had the same flaw, by reading: they took turns one by one, so a program with 256 got 256 turns to its neighbour's one. Programs now take turns there.

**Rejected on paper.** A leader that remembers requests and answers when ready needs no repeats, but a leader of 0.4.0 does not. Pacing by the leader's prices fails when several anchors share a key.

**Cost.** A neighbour still waits behind what the kernel's buffers hold. In the same test its longest wait is 1.7 s, and the anchor has 66 MiB. Each frame on a link costs a few more steps in a small map; not measured.

**Tests.** `one_programs_requests_about_children_hold_up_no_others_at_a_leader_that_reads_slowly`, `programs_take_turns_on_a_link_however_many_streams_each_has`.
