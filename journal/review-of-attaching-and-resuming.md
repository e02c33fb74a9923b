# An independent review of attach on demand and of resuming users

It read [both](attach-on-demand.md) [designs](resuming-users.md) and their code, and ran a debug build on a busy machine.

## What broke, and is fixed

**A page of another origin could act with a user's cookies, and read the answer.** The tunnel took cookies from such a page's HTTP requests, and left them on its WebSockets, as a browser does.
But the client says which it is. With `"websocket": true`, any method and its own headers, a Go handler ignored `Upgrade` and answered 200, and the tunnel passed the body on: `DELETE cookie=sid=private`.
It takes the program's URL, and an anchor with `--domain`. `SameSite` would not help against a neighbouring program's page.

Now no request from another origin has cookies, and a WebSocket's method must be `GET`. Withholding only the answer was rejected, since the request has acted by then.
The price is that a resuming WebSocket from another origin cannot log in by cookie, as a stock one can. The comparison also ignored the scheme, so `http://HOST` passed for `https://HOST`.

**A late `Failed` turned away the users of a retried program.** Each fate was said to stay true however late it comes. That holds for the fence, but the anchor also dropped every waiting user,
even one who came after `retry` had returned. Now a question has the serial of the anchor's last user, and the answer repeats it and counts only up to there.
Waiting for a second answer would not do, since three executors may relay the same question. The model's leader still answers for every user, so a unit test covers this.

## What held

| Experiment | Result |
|---|---|
| 34 `POST`s of 1 KB to 20 MB from the Node client, through proxies that cut 92 sockets at random bytes and lost the last acknowledgements. The executor and an anchor were killed in the last 20 MB. | Each was delivered once, with the right hash. |
| 12 programs that went to the store between requests, through two anchors, while the leader was paused three times and killed three times | 324 answers in two runs, all right. The worst took 1.6 s. An anchor knew 3 to 7 programs meanwhile, and none at the end. |
| A long sleeper's rotated URL | 404, and it stayed in the store. |
| A URL that is rotated while its user is absent, at the old anchor and at one that never knew the program | 404 at both. |

Reading found no way to append a request, reach `/.driftwood/` or forge a `Driftwood-*` header. The path is the handshake's, the head is parsed again after merging, the framing is in the
connection's name, and frames wait for a 101.

## What is left

Both have been dealt with since: see [witnesses](witnesses.md) and [absent users](absent-users.md).

- **The check for divergence is weaker than it was.** This is from reading, and no run has shown it. Every anchor that answered in 250 ms used to be heard before the program served. Now an anchor without streams is heard first
  only if its question reached the leader in the second or two before the `Assign`. Later questions go 512 a second, so after a large failover or a new leader, evidence can be seconds late.
  An anchor that is cut off until the program is in the store gets `Stored`, and forgets its evidence. This matters only if the journal or the replay has already lost a whole stream.
  Closing it needs a list of the anchors that a program has used, kept outside the journal that is being checked.
- **Python's `websockets` with its default pings** kept a user who was away for 15 s or 30 s. One who was away for 45 s came back to a Close with `keepalive ping timeout`. That is loud, but well within the window.

## The tests that were replaced

| Tests | Is the successor as strict? |
|---|---|
| An anchor's heuristics for asking about attached programs, and asking after programs without streams | Yes, for the rule that replaced them. |
| Relays | No. Nothing checked that lists are bounded and name each program once. Restored. |
| Any number of endings reaches an anchor | It had none. Restored. |
| A damaged record is named | No. Stray paths and most kinds of record had no test. Restored, through a whole election. |
| A retired program turns users away, and the leader passes endings on | Yes while a controller leads. Without one the refusal is later, as the design says. |
| A program's own secrets, a new leader's reports, asking without a leader, the flood of questions, both scenarios of relays | Yes. One expected failure must now pass. |
| A record that fits no commit, a new key file, lost keys, the lines of `status` | Yes. |
| Changed secrets are refused | Weaker by one byte: the level is outside the ciphertext, and both levels read alike. |
