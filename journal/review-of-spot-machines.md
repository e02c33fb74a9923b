# An independent review of spot machines, and of some late changes

2027-01-08. It was mostly reading. The experiments were unit tests of the leader, and no cluster was started.

## What broke

| Seen | Cause | Now |
|---|---|---|
| One program moved 187 times in 60 s | Most executors lacked an anchor, so none counted as cut off. The program went to the dear one that reached its user, and thrift took it straight back. The rebalancer had a guard for this, and thrift did not | Thrift sends nothing to an executor that lacks an anchor |
| Programs stayed on an executor that was cut off, or that lacked their users' anchor, if the others were cordoned | Those moves stopped at the grade before `Cordoned`. Drains and SIGTERM share that wish | They take a cordoned executor as a last resort. A cordoned standby gets no head start for them, so nothing moves twice while there is another choice |
| With one executor in each of two zones, the upgrade guide's `drain` is always refused | What is left is all in the largest zone | The guide says to use `--force` |

## Found by reading

The first two were fixed later: see [the certificate](bugs/a-join-token-could-pose-as-any-host.md) and [marks](custody-of-the-store.md#marks).

- **A join token gets a certificate for any host name,** a controller's too, and those who dial check the name but not the role. Whoever can also divert traffic could collect operators' tokens. The manual now says so. The fix is for clients to check the role.
- **On S3, a snapshot of whole disks passes for the original for longer.** Whichever raises the next generation first has custody, and may delete. A steady original wins by 3 s, as before.
  But if it stops within 30 s of the snapshot, or its controller restarts and so waits 27 s, the copy can win. The manual now says so. A copy on other disks is recognised as before.
- The steps for replacing the authority left enrolled executors with the old `ca.pem` in the second round. The manual's new steps have not been run.
- Four times a second, thrift walks a priced executor's programs until one may move: all of them, if none may. `capacity` walks the programs that are awake, at each scrape. Long sleepers cost neither anything.

## What held, by reading

- A join token is refused by every other guarded route, and by `/v1/temporary-token`. Only it and an unlimited `admin` enrol. Names of roles are refused in any case, as are wildcards and a final dot.
  Workers start with an empty environment, and the audit log gets only the path. `--join TOKEN` shows in `ps`, and `DRIFTWOOD_JOIN` does not.
- Forgetting an executor takes only its name, and only after it has left the fleet. Its boot's record stays, with the watermarks, and turns a zombie away.
- An executor's memory of incarnations that have left: an idle log grows every 500 ms, so a new span begins after a position that is a minute old. An assignment that is a minute late can cost a seal, as the code says. No old one passes.
- Deleting the refusals of 0.2.0 changes the treatment only of bytes with version 1 and a bad checksum, which are now damage. 0.3.0 wrote none.
- `is_wrong_twice` accepts one pair of errors, for a rename with a trailing slash that fails on both sides.
- The changes to the fault tests of paging, standbys, zombies and audits are sound. The emptied store's test no longer compares machine code, but restores every program from the store alone.
  The store outage's script is looser before its fault, where nothing is promised, and stricter after it.
