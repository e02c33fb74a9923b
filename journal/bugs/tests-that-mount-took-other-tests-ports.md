# Tests that mount disks took other tests' ports

**How it showed.** When an ordinary user ran `make test`, both tests in `store_node/full.rs` failed with "Address already in use". An earlier run had lost one test of store nodes to a port in use, probably for the same reason. Root never did.

**Cause.** Clusters keep clear of each other's ports through a registry for each user. These tests became root in a user namespace, in order to mount, and so looked for root's registry in place of their own.

**Fix.** They keep their user in the namespace, and only gain its capabilities. No limit, timing or workload changed.

**Test.** `with_own_mounts` fails each of its tests if the user has changed.

**Cost.** They need `unshare` of util-linux 2.35 or later, and say that they are skipped otherwise.
