# An independent review of how a call keeps one identity

2027-01-08

It covers [named calls](naming-calls.md), [the 424 and MCP](bugs/libraries-repeat-a-call-in-doubt.md), [calls to children](bugs/child-runs-a-call-twice.md) and
[tagged keys](bugs/restored-backup-reuses-keys.md). Five things broke. Three lay on the seam with 0.3.0, which had been tried only with programs at rest.

## The experiment that found most

A program of 0.3.0 had four effects under way: a call to a child that was waiting for its own tool, a `POST` of MCP, a plain one, and one at its third attempt. The cluster was then opened
with this version. These are the requests that each server got:

| How 0.3.0 was stopped | The child's tool | MCP | Plain | Third attempt |
|---|---|---|---|---|
| all nodes killed at once | **2, under two keys** | 1 | 2, one key | 8, one key |
| the same, after the first fix | 1 | 1 | 2, one key | 8, one key |
| anchors first, as the manual lists them | 1 | **2** | 2, one key | 8, one key |
| the same, after the second fix | 1 | 1 | 2, one key | 8, one key |

## What broke

**A call that 0.3.0 had delivered to a child ran again.** It had come as a user's connection, so the child's host had no key for it. A later attempt under a key without a tag is now in doubt, unless the
host knows the key. The price is one error for a call whose first attempt never arrived.

**A `POST` of MCP went twice.** Once its anchor was gone, 0.3.0 counted a second attempt, which waited in the program's state. This version asked "may it be repeated?" only when an attempt failed, so it sent that one.
Each incarnation now calls such an attempt off as it draws its tag. One that the guest had already abandoned is not looked at.

**A parent of level 1 got a 424.** The anchor and the parent's host both knew its level, but a child's host makes that answer too. It showed with a child whose handler panicked. The stream's opening now has the level.
We considered having the child always say 502 and the anchor raise that. But `Driftwood-Status` would then name a status that no server gave.

**Half an answer was given again as whole.** A child wrote part of an answer without a length, and exited with an error. The first attempt's stream ended as broken, but a repeat got the half and a clean end.
A failure now counts as a cut.

**Without names, a forgotten call's repeat took a like call's place.** This was known and left. It can be closed:

| Option | Why not |
|---|---|
| A longer list | It only moves the limit. |
| Forget by age | That is the guess about back-off which the names replaced, and a stall defeats it. |
| Refuse all unnamed repeats once one call is forgotten | Such a guest would fail at every 429 after 512 calls. |
| **A Bloom filter of the contents that were forgotten** | |

The filter errs only towards the 424. It takes 64 KiB, and only in a guest that has made over 512 unnamed calls. By calculation it refuses a sound repeat once in 6,000 after 10,000 calls, once in 65 after 50,000, and
once in three after 200,000. Building the guest again ends that. A content that two calls shared goes in as its complement, so a slow call that was alone still keeps its key when it times out.

## What held

- **Real SDKs.** OpenAI's for Go and JavaScript each made twelve calls: plain, streaming, or through middleware that retries, to a server that was slow or busy, with and without a 307. No slow call got a second key, and
  every 429 was retried. A call that times out behind a redirect gets the 424, since its repeat begins at the first URL. Go's own header for counting tries never left.
- **A Python child.** OpenAI's SDK called an aiohttp child with 3 MB. Its anchor was killed twice and stopped once, with answers of 200 bytes to 3 MB. Each call ran once, and its answer arrived.
- **`Driftwood-Call`.** Neither a user's nor a parent's reached the program. Only an anchor can open a stream as a parent's call. Servers do see the header, and so can count a program's calls, as they can by its keys.
- **Take-overs** at 300 KB and 1.2 MB of a request, which is more than a window. A parked call holds up an upgrade, and breaks in a fork, which is left with no timer. These are now tests.
- **The host's timer,** by reading and by its test under replay and sleep. It acts only when an `Elapsed` record is applied. A live run differs only in when it makes one.
- **Names across a fork and an upgrade,** by reading. The counter is in the heap and the table in the host, and both are copied or both begin afresh.

## The tests whose assertions changed

All are as strict as before.

- Those that went from 502 to 424 still ask for one exact status. The anchor's `expect_failure` picks it by whether the answer says "was not sent", so it now also ties the status to the message.
- The simulation's checker is stricter. It used to pass any 502 as a refusal, and now a 502 that does not deny the sending is a violation.
- `untagged` hides the tag from assertions, but the rig fails any test in which one number appears under two tags. So equal untagged keys are equal keys.
- The JavaScript test no longer compares the opening's key, which it had taken from that same opening.

## What is left

Middleware inside an SDK can send one try twice. After a timeout that keeps its key. After a 424 or a 200 it is a new effect, because the host cannot tell it from asking another model.
