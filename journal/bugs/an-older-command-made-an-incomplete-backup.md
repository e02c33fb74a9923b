# The command of 0.4.0 made an incomplete backup of a raised cluster

**Found by** an independent review of the operator's tools, before level 3 was released.

**How it showed.** The machine with the nightly job is no node, so the roll passed it over. `create`, `verify` and `restore` succeeded, but a failed program could not be rescued in the restored cluster.

**Cause.** The command decodes each record and writes it again. 0.4.0's dropped the fields of level 3, and never copied the layers and spans that they name.

**Fix.** Each call says which level its command reads, and the leader gives no page of records to one that is behind. It checks each page, so a raise in the middle is caught too.

**What was rejected.** Copying records as opaque bytes. The command must know every field that names an object.

**Test.** `a_command_that_may_not_read_the_clusters_level_is_given_no_records`.

**Cost.** A header, and a step in the upgrade.
