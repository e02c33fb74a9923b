# No alarm fired beside 256 connections

**Found by** an independent review of the stated limits.

**How it showed.** With 256 idle WebSockets, an alarm that was due waited until a user left, under a green `status`.

**Cause.** An alarm's call needed one of the program's 256 streams, and users could hold them all.

**Fix.** It needs none. The limit is there for streams' buffers, and a call has only its request. There are still at most 64 calls.
Only the live recorder asks, so old journals replay as before, and 0.4.0 replays new ones. Keeping a place free was rejected: it would turn the 256th user away.

**Cost.** A handler that runs beside 256 connections can open none of its own.

**Test.** `an_alarm_fires_while_the_program_has_all_the_connections_that_it_may`.

[A later fix](alarm-beside-256-connections-can-call-nothing.md) gave the handler room of its own.
