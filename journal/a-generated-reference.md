# The operators' pages, and a generated reference

**The problem.** Two days after [the manual got its shape](the-manuals-shape.md) it had grown from 31,600 words to 38,100, against an aim of 25,000. The guarantees, the operators' pages and the reference were 21,300 of those.
Each feature had added a sentence for each of its branches. The reference was kept by hand beside `--help`, and the two had drifted both ways: it lacked `--json` on `capacity`, and `--help` did not say that `capacity` shows the load.

## Words

By `wc -w`. The figure in brackets leaves out tables' bars and lists' dashes.

| | Before | After | Budget |
|---|--:|--:|--:|
| `guarantees.md` | 4,482 (4,380) | 2,998 (2,925) | 2,500 |
| `operations/` | 8,251 (7,683) | 6,466 (6,003) | 5,500 |
| `reference/` | 8,564 (7,076) | 8,298 (7,464) | 6,000 |
| `ARCHITECTURE.md` | 5,051 (4,383) | 3,864 (3,387) | |

**All three budgets are missed.** The guarantees are 48 promises, and each limit that is left makes its promise false if it goes. The operators' pages are now steps, commands and the warnings that go with them.
The reference took in 340 words of limits from the authors' pages, and now has every flag and every metric in full.

We measured one way to reach its budget: list each flag's name without its help. That takes `commands.md` from 2,977 words to 1,799 and `nodes.md` from 1,772 to 639, and the folder to about 6,000.
We did not keep it. Nobody reads a reference from end to end, and one that cannot be searched for "evict" or "canary" fails at its only job.

## What was cut, and where it went

| What | Where it is now |
|---|---|
| Corners of promises that a user cannot act on: what a fenced executor may still send, the 250 ms in which a successor compares output, a fork's first checkpoint | Beside each promise's tests, in `crates/lab/GUARANTEES.md` |
| How long each fault takes to show, which was in promise 20 and twice in the runbook | One table in `monitoring.md` |
| Silent anchors and deletion's delays, each said in two places | The runbook and `keys.md`, with links from the promises |
| The order of an overloaded app's turns, the thresholds of placement, each line of `capacity`, what the dashboard greys out, a hand-made probe of ZooKeeper | Gone. `status`, the command and the page say it themselves, and this journal has the thresholds. |
| The fields of each answer of the API | `--json` prints them, and the `view` module defines them. |
| Eight of the architecture's fourteen step-by-step tables | A paragraph each, but for pressure, which joins overload in one table about turns. The one deleter got a table. |

Each promise's old and new text were then compared clause by clause, which brought back four clauses that the first draft had lost, such as code 1012 in promise 19. Four changes are on purpose:

- Promise 9 said that calls to children keep to one anchor. That went with [closed requests](closed-requests.md), and their order is now in promise 7 alone.
- Promise 11 said that all before the last two checkpoints is deleted. `[history]` and the way back from an upgrade keep more, and it now says so.
- Promise 8 names the backlog of a strict program on a slow journal, and promise A the 409 after a rewind. An independent review saw both in storms.

The runbook was keyed by kind, which plain `status` does not print. It is now keyed by the message's words. Looking those up in the code showed that two "messages" in the old one did not exist.

## How the lists are made

`make reference` runs four unit tests of `driftwood` with a variable that makes them write. Without it they compare.

| List | Source | Not chosen |
|---|---|---|
| Commands and flags | clap's own definitions. A flag whose line has been printed once is only named after that. | `clap-markdown` or plain `--help`, which repeat the shared flags: 7,100 words for what takes 4,200. |
| Manifest keys | The doc comments and `serde` names of the structs, read with `syn` | A JSON schema. Most tables have their own deserialisers, so it would describe the stored type and not the TOML. |
| Metrics | A catalog of constants, whose comments are also the help in `/metrics`. An unused one is dead code. | Scraping a cluster, where many appear only after a failover, on a follower, or once an app has had an effect. |

Metrics that a crate registers for itself are listed by hand in its `counted_metrics`. So a test with real nodes also checks that whatever they serve is on the page. Defaults of manifest keys are prose in those comments, and nothing checks them.

## What was tried by hand

The tarball was unpacked outside the checkout. With it, the Go template streamed 100 tokens through a `kill -9` of its executor, each once and from one request.
On the same cluster, the opening examples of the guarantees, keys, teams, backup and the API ran, as did a drain and an anchor's replacement. The steps for several machines and for systemd were not run again.

`cargo install --locked --git` built and installed in 53 CPU-minutes, and its binary wrote and built the Go template outside the checkout.
One try of the tarball with `--replicated --tls` failed at a load average of about 450 on 22 cores: its metadata nodes had not found each other after 120 s. Starvation is the likely cause, but the logs were not kept.
