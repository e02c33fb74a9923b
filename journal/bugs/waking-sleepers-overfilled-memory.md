# Waking sleepers overfilled memory, and programs in use were stopped

**Found by** an independent review.

**How it showed.** Three executors of 1,500 MiB had 240 sleepers of 50 MiB, of which four a second got a request. Memory passed 100%, and another app's three programs were stopped for 49 s or more. After a faster burst, their users waited for 82 s beside executors with room.

**Cause.** Admission let any turn in while fewer were under way than there are cores, before it looked at memory. Alarms, timers and upgrades woke a sleeper without asking at all. Each woken program stayed for 20 s, and the leader chose whom to stop by size alone.

**Fix.** [Memory is reserved, and taken from idle programs.](../reserving-memory.md) In the same two cases no executor passes 67%, and the other app's users wait for 0.1 s at worst. The four requests a second are all served within 0.2 s.

**Tests.** The simulation's `FullMemory`, which fails without the safeguard `MemoryReservation`; the tests of `admission::lodging`; and `a_program_in_use_is_not_stopped_to_make_room_for_idle_ones`, which was an expected failure.
