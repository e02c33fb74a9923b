# A sleeper's test took its checkpoint too early

2027-01-10. Found by CI, once.

**How it showed.** `a_sleeper_changes_owner_without_waking…` noted a program's checkpoint once it slept, moved it, and found another checkpoint: the first layer of epoch 1.

**Cause.** The test was wrong. A program may fall asleep on a draft, since a slow store must not hold sleep up. The test had then noted no checkpoint at all, and the layer that it found later was the sleeper's own, from before any move. This was read from the failure and the policy, and was not reproduced.

**Fix.** The test asks that the checkpoint be of epoch 1 after each change of owner, and the same each time. A program that had woken would have one of a later epoch.
