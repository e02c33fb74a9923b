# `claim-store` lifted the bar of a store whose disk was not mounted

**Found by** an independent review of the operator's tools. 0.4.0 has it too.

**How it showed.** An old copy lay under the mount point, so the store was barred. `claim-store` succeeded, and seemed to change nothing. After the next restart the cluster was green on the old copy,
and once the disk was back, a stopped program's output was gone.

**Cause.** A node knows an old copy by the last generation that the metadata has confirmed. A claim forgets that generation.

**Fix.** A store that is barred cannot be claimed, and the refusal says why it is barred.

**Test.** `a_store_that_is_barred_cannot_be_claimed`.
