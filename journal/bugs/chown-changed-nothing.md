# `chown` succeeded and changed nothing

2027-01-09. CPython's and Go's own tests showed it.

**Cause.** The host kept no owners. Go also said that the program was user 1, though its files were root's.

**What failed.** [Refusing other owners](files-had-no-permissions-or-time-of-change.md) made `tarfile` drop permissions and times in silence.

**Fix.** From format level 3 on the host keeps a user and a group, in a third part of its table, and only for a node that is not root's. As on Linux, `chown` clears the set-user-ID bit,
and a directory with the set-group-ID bit passes its group on. Guests ask [as they do for the other details](../files-as-on-linux.md#what-the-host-lacked), so one module runs at either level.

**Test.** The three tests in `languages/files` have one more script, of owners and special bits. It needs root, for the native side.

**Cost.** A program needs a new build, and until `raise-format` its `chown` still changes nothing. Until then each `stat` in Python makes one more call to the host. `cp` keeps no owners.
