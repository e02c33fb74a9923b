# A review of `[history]` and `trace`

This was an independent review, made by a model that had not written the code. It tested commit fe7eaaf6, which has no `rewind` and no `fork --before`, on real processes of local clusters and on a very busy machine.
The agents were the Go and Python templates, and a Go guest that calls whatever a message names. Users and a fake provider recorded their bytes, and every listed turn was read and compared with those records.

## What held

- **Faults.** Three runs, one of them replicated, had about 2,000 turns and 38 kills of executors and controllers, with upgrades, moves, sleeps and long sleeps. No turn was missing, and what users sent and got agreed byte for byte, over HTTP and over WebSockets with and without compression.
  In the first two runs the fake provider answered a resumed stream with other text than it had recorded, so those runs prove less about calls' bodies. With that mended, all 510 calls of the third run agreed, among them binary, gzip, chunked, parallel and resumed ones.
- **Other users.** A resuming user's messages agreed across two kills of anchors. So did 26 turns of the Python template, with compression, kills and upgrades.
- **Changes.** Old turns could be read after changes of files, limits and journal mode, after `cp`, `rotate-url`, `retry` and twelve more deployments, and in a fork whose parent was removed. They also could when an executor and the controller were killed just after a `stop` or an upgrade.
- **Outages and losses.** With all store nodes killed or paused, the program answered within 0.1 s, `trace` named the missing turns, and afterwards all were whole. Deleted segments were listed as gaps, and a damaged one or a lost checkpoint gave an error. Backups went on.
- **Its life.** History went with `rm`, with age and with an upgrade to a manifest that has none. The oldest turns went when `size` was reached. It came through a backup and a restore, and through `key retire`, for which the old logs were gone in under five minutes.
- **Guards.** A secret that the provider repeated, a ticket, `Authorization` and `X-Api-Key` were masked. The role `read` and a token for another app were refused, and readings were audited. Control characters were spelled out. Bad manifests and arguments got clear errors.
- **Speed.** Listing 10,501 turns took 0.12 to 0.29 s, also after a failover, and reading one of them took under 0.5 s. The slowest reading of all took 14.5 s. A hung turn was shown in part after about 8 s.

## Bugs

All three are fixed. [The second](bugs/one-lost-segment-hid-later-turns.md) and [the third](bugs/stop-left-checkpoints-beyond-a-historys-size.md) have files of their own.

1. **Some partial bodies are shown as whole.** None of these turns has `incomplete`, and each case showed every time.
   - A `GET` that accepts `text/event-stream` keeps no turn open. Its call is shown with status 200, its whole duration and an empty `response`, and the events appear as raw input of a later turn.
   - Of a gzip answer with two members, only the first is shown: 10 bytes of 118,000. One whose header has a file name stays compressed.
   - Compressed WebSocket messages that would take the turn past 16 MiB stay compressed, and `input` or `output` has the deflated bytes. Sending 9 MiB and having it echoed shows this.

   `Tap::finish`, in `crates/runtime/src/host/net/streams/tap.rs`, never sets `is_clipped` when an answer has not ended, or when inflating fails or leaves bytes over.
2. **One lost segment makes later turns unreadable.** Take four turns of 100 KB, let the program sleep, delete its segment, and take six more turns with a checkpoint after each. The six are listed as whole, and none can be read.
   `KeptPoint::takes` goes on adding to the point, whose replay must pass the lost segment, and a cheap agent gets no shortcut. By the code, this lasts until the point is full, which can take an eighth of `keep`, or 21 hours with the templates' table. `status` stays green.
   A point should take no more once a reading or a copy has found one of its segments lost.
3. **`stop` leaves the last checkpoints in the store.** Take three turns with a checkpoint after each, and stop the program. Without `[history]` its layers go. With it they stay until the whole history has expired or the program is removed, although every turn can be read without them.
   Nothing names them, so they do not count against `size`, and they stayed under the old key for eleven minutes after a rotation, while other programs' layers had moved within twenty seconds.
   `next_cleanup`, in `crates/controller/src/cluster/housekeeping.rs`, deletes all layers only if the list of what to keep is empty. Otherwise it spares those that are newer than the newest named one, though an ended program will never name them.

## What was not tried

TypeScript, other frameworks, the dashboard, children's calls, outgoing WebSockets, S3, giving turns up after 15 minutes, the cost in CPU, and many programs at once were not tried. `size` was checked only roughly, since the store's files do not say which layers recovery needs.
