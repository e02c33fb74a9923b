# Nodes used two copies of the store, under a green status

**Found by** an independent review of backups, which moved the checkpoint store one node at a time. A program that became a long sleeper meanwhile had its only copy in the old store.

**The cause.** Both copies had the cluster's claim, and an executor looked for nothing else, and only once.

**The fix.** An executor watches which generation the metadata has confirmed. For each leader, it checks once that its own store has reached a generation of that leader's.
If not, it leaves the store alone, as in an outage, and `status` names it. The manual now says to stop the nodes first.

**Not chosen.**
- Listing the store every few seconds. On S3 that is 300 billed requests each time, and only a new leader can have another store.
- Checking as the executor starts. A store that has lost its objects lacks the last generation too, and executors are what fills it again. A generation that was confirmed while the executor watched leaves no such doubt.

**Test.** `an_executor_uses_its_store_only_while_the_leader_writes_to_the_same_copy`.

**Cost.** Each executor reads one key of the metadata every 2 s, unless the store is on store nodes, and lists two small folders of the store after each election.
An executor that starts on the wrong copy finds out at the leader's next raise, which on S3 takes up to 30 s.
