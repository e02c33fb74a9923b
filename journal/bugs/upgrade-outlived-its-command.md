# An upgrade outlived its command

**Found by** independent reviews of the core and of the operator's tools.

**How it showed.** `upgrade` waited for a turn, and was interrupted. The good release was deployed again, and 30 s later the program got the bad one. `upgrade --keep-code` waited behind such an order, and failed with its error.
A refusal that came between two of a command's requests was missed, and the wait began again. A roll counted programs that had ended well as failures, and passed over failed ones, which kept a withdrawn rule when retried.

**Cause.** The leader kept an order and its refusal without knowing whether anybody still wanted the one or had heard the other.

**Fix.** New code is committed only if an upgrade that was ordered now would give the same. New limits and rules replace a waiting order. A refusal that nobody has had waits 3 s for the next request.
A roll skips programs that have ended well, and gives failed ones the limits and rules.

**Test.** `an_upgrade_that_has_waited_does_not_install_a_release_which_was_withdrawn_meanwhile`.

**Cost.** A program whose release was withdrawn still hands over, and then pauses as for a failover.
