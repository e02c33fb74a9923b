# A hiccup during a metadata outage stopped an executor's programs until it ended

**Found by** an independent review of the leaders.

**How it showed.** Two of three metadata nodes were down, and users were served. One executor was paused for 0.6 s. It was evicted, dropped its programs, and could not join again.
An executor that was only slow for three seconds, just as the outage began, went the same way.

**Cause.** Three places evicted, each on its own evidence. Silence and a dropped connection did not ask whether a failover could finish. Slowness asked, and took a commit of up to a second
ago for a yes. All three sent `Evicted` at once, before anything was sealed or saved.

**Fix.** One rule, in `cluster/accusations.rs`: an executor is evicted only once a commit has landed that was asked for after its trouble began. The commit is asked for at the first
suspicion, so it has landed by the verdict. A dropped connection is now a verdict of the detector like the others, and a new connection clears it. `Evicted` is sent only once the log is sealed.
It never fenced anything, so delaying it risks nothing. A release waits for a commit in the same way, unless it is to free memory.

**What was rejected.**
- Asking whether an outage is known. That takes a commit that has waited for 2 s, and a calm leader begins one every 5 s.
- Only delaying `Evicted`. A seal fences the journal nodes beside its write to the metadata, so it can stop an executor and still not finish, as when the metadata leader's disk hangs.
  And every executor that had hiccuped would be failed over as the outage ended.

**Tests.** `cluster/tests/outages.rs`. Three older tests of the rig took the metadata down *before* an eviction or a release, to hold it half-way. They now take it down just after.
The test of a backlog counts two more small commits: the new one, and that of the eviction, which its rig used to fold into the next.

**Cost.** The failover after `kill -9` waits for one more commit, which is empty, and so does a move before its release. The failover after a silence waits for none, unless a commit takes over 150 ms.

**What is left.** The outage can still begin in the few milliseconds between that commit and the one that names the new owners.
