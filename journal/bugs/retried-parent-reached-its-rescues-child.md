# A retried parent reached the child that its rescue had taken over

**Found by** an independent review of upgrades and forks.

**How it showed.** An anchor was paused while the controller restarted, and a parent failed, was rescued and was retried. Through that anchor its call got a 200 and changed the rescue's child. Through the other it got a 409.

**Cause.** An anchor remembers children until it hears that their parent has ended. That was said once, to the anchors that were connected just then.

**Fix.** A rescue that takes children over raises the version of the failed program's access, and an anchor remembers children by that version. The access travels on the program's own link, before any frame,
so an anchor cannot carry the retried program's call without having it. No message changes.

**Rejected.** Remembering children by the parent's epoch would make every call after a failover depend on the leader.

**Test.** `a_parent_that_has_lost_its_children_attaches_with_an_access_that_no_anchor_has_seen`.

**Cost.** After a program's own secrets change, its next call to each child asks the leader again.
