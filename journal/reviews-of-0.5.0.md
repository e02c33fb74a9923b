# Three independent reviews of 0.5.0

2027-01-10. Each had the released binary, the promises and the known bugs, and about 45 minutes. They were made by models, as every independent review in this journal is.
Each find was shown at least twice on real processes, and held with its trigger left out. Each has a file in [bugs/](bugs/README.md).

| Part | Finds | The worst |
|---|--:|---|
| The core | 6 | `[lifetime]` deleted a program whose alarms were waiting. |
| Clients and connectors | 10, and 4 lesser ones | A child's redirect led its parent to delete a sibling. A redirect after a lost attempt paid twice. |
| The operator's tools | 11 | `cp` confirmed a file with a hole. A repeated `stop` destroyed a rescued program. |

Two of them were found by two reviews. Nearly all need no fault.

## What held

- **The core.** A new checker of clients' records passed 11 storms, one of them on replicated stores, in all three languages. It checked every byte of HTTP, WebSocket and raw connections, effects' keys, alarms, timers and files. Its faults were kills, pauses of up to 38 s, cut ports, moves, drains, wiped caches and store outages. It had no anchors' deaths, power cuts, full disks or flipped bits.
- **Clients.** A storm of 300 s in TypeScript, with 61 faults, 2,057 turns and 3,216 resuming requests, had no wrong byte, key or count. 38 resumed answers ended in an error, which matched the mock's rate of cuts, but that was not confirmed. 655 copies across 141 upgrades lost nothing.
- **The operator's tools.** Three storms against a model mixed `cp`, rewinds, forks, upgrades and key rotation with kills, and had 13 restores. No state, file, log or secret was wrong.

The mixed storm, with seed 7101 and `--snipe`, failed only in rewinds and histories, in ways that looked like the known bugs.

## Leads that nobody has followed

**Seen once**

- In TypeScript, `resetAndDestroy` closes cleanly, `http.get` ignores `lookup` and `onread`, and `randomBytes(NaN)` returns nothing.
- `os.scandir` repeats entries that are renamed during the loop.
- A program's own `Host` and `X-Forwarded-Host` are replaced in silence.
- A token with a trailing line break gets an error that blames the API's address, and `--api "a, b"` fails on the space.
- A manifest with CRLF changes its multi-line `[env]` values.
- `upgrade --app` waited over 60 s for a first call that never answered.
- A full disk for a backup is reported as room "left for the journal".
- `up --detach` of a new embedded cluster hung for 120 s at a load of 60. The controller's last line was "has read every record", 0.4 s after its start, and it never led. That was a development build, and it may be the hang that `up --replicated --tls` has had twice.

**By reading**

- A guest's clock runs on while the journal is out, so its timeouts would fire, though the manual says that every outage puts timers off.
- A capture asserts that the host's state is under 1 GiB, and the documented limits of buffers add up to about that.
- `backup restore` takes the newest backup, whichever cluster made it.

**Not tried:** skewed wall clocks, JWTs, a real browser, TLS rules, real databases and MCP's own SDKs, S3, rotating the certificate authority, and the deletion of an old data key.

## Reviews of the fixes

Three more reviews then had about 25 minutes each to break the fixes, on real processes. They found **thirteen regressions that the fixes' own tests and the first review's scripts had passed.**

| Fixes | Finds | Regressions | The worst |
|---|--:|--:|---|
| Calls, resumed answers, modules in memory, masks | 4 | 3 | asyncio's `drain` counted as giving a request up. |
| `[upgrade]` | 8 | 7 | Keys moved from one item of a kept list to another. |
| Going back, `cp`, logs that end short | 3 | 3 | `rm` of a rewound program hung. |

About 145 faults under load stopped no healthy program as `diverged`, and 96 rollbacks with leaders and executors killed all ended rightly.
Seen once: `rollback --rewind` revived a program whose log had ended short, and reported one turn left behind where four were gone. After two upgrades and two rewinds, an old key was still needed after 400 s, which may only be slow.

Nobody has yet tried to break the mends of those, or the fixes to redirects, `tls://`, the libraries, custody and ledgers' headers.
The review of `[upgrade]` also found some changed tests looser: `benchmarks/upgrades` now decides whatever a dry run lists, so it no longer shows that the pasted section is enough, and no test holds the refusal of odd names in the section.
