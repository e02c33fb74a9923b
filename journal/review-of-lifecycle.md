# An independent review of children, own secrets, held forks, files and manifests

The fixes were read first, and then tried on local clusters with a Go guest. Four things broke. Each has a test that was seen to fail.

## What broke

### A refusal could miss its effect

A held fork posted a payment with a timeout of 150 ms, again and again. `release --refuse` was aimed at the end of a try, and the payment went out in 3 of 6 runs. The
key was waiting when the API looked, and had been given up and replaced when the host heard.

| Option | Verdict |
|---|---|
| The host stays held if a key is missing | The record says "released" by then, and nothing reports back. It needs a second round through the executor, and a state between the two. |
| Refuse effects with the same request | The host would have to remember what the guest has given up, and a repeat may differ in a timestamp. |
| **If a key is missing, refuse every waiting effect that is not earlier** | No new state. It may refuse too much, in that moment alone, and the program is told "not sent". Chosen: 0 of 6. |

A program that is pausing between two tries at that moment, or that tries again after the 403, makes a new effect after its release. That is sent, and the manual says so.

### Half of an adoption lost the child

A large commit is split, in the order of ids. A child's record comes before that of a rescue which owns it. If that rescue failed and was rescued in turn, and the leader died
between the two records, the child named a parent that did not exist, and nobody remembered it. The next rescue's `PUT` started an empty child. The same order lets a retried
parent forget an orphan before the orphan names it. This was found by reading, and shown by taking records out of the test's metadata.

Keeping a family in one commit cannot be promised for 256 children, and another order only moves the gap. So **an adopter goes on remembering the child,** until it is removed.
Only the parent that started a child must still make a note when it loses it, and its id is the lower.

### The test for secrets refused prompts

At 0.3.0 a parent could start a child with `TASK="fix the workflow that uses ${{ secrets.NPM }}"`. It now got a 400, as did `--env` with `f'{secrets.token_hex()}'`.
A coding agent would have failed by what its user typed. `retry = "3"` and `memory = "long-term"` under `[env]` were refused too.

- What a program gives its child is data, and is not searched.
- From an operator, `${secret.` is refused anywhere. Another tool's spelling is refused only if it is the whole value, with or without `Bearer`. Headers keep the wide test.
- A variable is taken for a stray setting only if its value looks like one of that setting's. Any text could be a folder, so `files` is still refused.

### A half-written file refused a good upgrade

The old code was in the middle of a turn, and had written `[1,` of a JSON file. The new code parsed that in its early copy and panicked, so the command failed in 2 s, where it
should have waited for the turn's end.

Taking the early copy only between turns would add a second wait to every upgrade, and a handler may finish its file only when it is asked for its state. Instead, a failure on a
copy that is not empty decides nothing. The old code is asked as usual. If its files are the same, it goes on at once and the failure is reported. Otherwise the new code
starts again. The cost is that really broken code is then reported only once the program is between turns, and may keep users waiting for that second start.

## What held

| Tried | Result |
|---|---|
| A held fork with a request and a raw connection made at the start of new code, raw connections, and `PUT`, `DELETE` and a call for children. Then an upgrade in place, a failover, an anchor's hand-over and an anchor's death. | Nothing reached a server, and no child changed. After the release, the closed connection was not made. Names are looked up inside the host, so no lookup leaves. |
| A fork of a held fork, and a rescue of one | Held. Any other rescue is released. A stopped program cannot be forked. |
| A parent and a child with their own secret, beside a program without, at both anchors: after a failover and an anchor's restart, with no controller, and 25 s later | The right secret in all 42 calls. A hand-over without a controller is refused, and the old process serves on. |
| A full `/tmp` of 7,641 names, with hard and soft links, 57 open descriptors, and a removed file and directory still open: an upgrade, a kill at once, another upgrade and a fork | The same digest of names, bytes and times. The upgrades took about 2 s, with a debug build on a busy machine. |
| The same `/tmp`, children and own secrets, written by 0.3.0 and killed | The child kept its count and got its parent's secret, a fork was held through a failover, and an upgrade kept the files. |

By reading only: an adopted child's memory of calls is by key, and a rescue has keys of its own, so no call is mistaken for the former parent's. An upgrade in place puts waiting
effects under the new rules.

## Left as it is

- **A child that 0.3.0 had already orphaned acts with the cluster's secret,** as it always did. Its parent's secrets were deleted with it, so nothing says whether there were any.
  Refusing every secret would stop the orphans whose parents had none.
- **New code that needs over 15 s to start** cannot replace code that keeps writing to `/tmp`. It had 60 s at 0.3.0.

## The tests that the fixes changed

All are as strict as before.

- **The simulation holds about half of its forks.** The choice comes from a number that was already drawn. A held fork is released before it gets users, and then meets every check
  that it met before. The simulation does not check that nothing leaves meanwhile: the runtime's and the command line's tests do.
- **Fork tests pass `--release`.** Without it, "a fork sends none of its parent's effects" would hold for the wrong reason. The rescue's test passes none, and asserts that it is not held.
- **A taken name gives 204, not 409.** The 409 stood for "the stranger is not touched". The test now shows that directly, by the stranger's count across a `PUT` and a `DELETE`, and still lists all names.

The helper that accepts a program's request had no deadline, so a test whose effect never came would hang. It now fails.
