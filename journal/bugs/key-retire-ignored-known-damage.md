# `key retire` deleted the key to a last good copy

**Who found it.** An independent review of the data path.

**How it showed.** `status` said that a program had no good copy, and to start an executor that was down. `key retire` deleted the key of that executor's files all the same. It came back and deleted them as corrupt.

**The cause.** Keys were held back only for objects that the census could not see, and the census reads an object's last 25 bytes. It never asked the audit.

**The fix.** What the audit knows to be damaged counts as unseen, and is looked at again when keys are retired.

We also thought of holding keys back for every executor that is down. A machine that is gone for good would then block the retirement of a leaked key, while nothing is known to need it.

**Test.** `no_key_is_retired_while_the_audit_knows_of_damage_that_a_census_cannot_see`.

**Cost.** One lost program keeps every old key, until it is repaired or stopped. `key list` says so.
