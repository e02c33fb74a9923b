# Paused rescues had dead ends

**Found by** independent reviews of [paused rescues](state-that-no-fork-can-have.md).

**Cause.** The pause was built for one path: rescue, upgrade, release. Other commands took a paused program for a held one, whose waits end with its release.

| How it showed | Fix |
|---|---|
| A fork of one was not paused | It is recorded as a paused rescue with all of the past. |
| Its wall clock moved over a sleep or a move | A paused incarnation journals the wall time that the guest had. Its alarms wait. |
| An upgrade with no new code did not say that it stayed paused | Every view of a program says whether it is paused. |
| New code that only failed left no way back | The old code is kept, and a rescue that goes back to it is paused. |
| One that began in a turn answered 503 for ever | The search also tries a pause in which effects break. |
| So did one whose user set off a call | After a 503, an upgrade refuses the program's own calls. |
| It blocked once an inherited connection's buffer was full | The host acknowledges that output itself. |
| A restored backup broke its silent connections | They stay silent. |
| It began within Go's panic, which sleeps for a millisecond | A moment that answers the question for its state in any way is preferred. |
| One that had failed made `release --app` fail | It is passed over. |

**Tests.** `crates/driftwood/tests/interface/paused_rescues.rs` has one for each but the backup.

**Cost.** Two more flags in level 3's records, and up to twice the rehearsals for a pause in the middle of a turn.

## What is left

If a write to a user shares a step with Go's panic, the only moment is within that, and only `cp` reaches it. A turn that waits for a timer or a raw connection never ends.

`[upgrade]` therefore abandons whatever a paused program has suspended, and the request for its state has `Driftwood-Paused: 1`, which the Go template heeds. A handler that answers 503 all the same still prevents the upgrade.
Letting the old code's timers run until it is ready was considered, but a timer is the usual reason for the pause.
