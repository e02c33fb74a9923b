# Verdicts: where the manual of 0.4.0 contradicted itself

An independent reading of the manual found sixteen pairs. The stronger promise was to win, unless it cannot be kept.

| The stronger | The weaker | Which holds |
|---|---|---|
| TLS checks a server's role | Only its name | The stronger. It [had a hole](../bugs/metadata-nodes-believed-an-anchor-on-their-peers-machine.md) among metadata nodes. |
| `os.write` writes all | It stops at 64 KiB | The stronger. The warning had outlived its bug. |
| A URL can be rotated | URLs cannot be changed | The stronger, likewise. |
| Not even an operator can read secrets back | A backup and its key have every secret | Both. No command shows a secret, but a restore must need nothing of the original, so a backup has to hold them. SECURITY.md now says so. |
| Deploying changes only later programs | `[lifetime]` and logins change for all | The second, on purpose. A withdrawn login that went on opening old programs would be a hole, and 0.4.0's users rely on both. The README was wrong. |
| Only long sleepers need a controller | So do first requests, tickets and children | Both: programs run on. Each of those three is a question that only the leader can answer once, such as which program has a name. |
| Failovers are as quick without the store | They may take over 30 s | The stronger, while holders have room. [Guests outran their drafts](../bugs/guests-outran-their-drafts.md), which is fixed. With no room anywhere, only the journal is left to replay. |
| Any two executors can be lost, whatever the store's state | A sleeper has one standby | The second, for sleepers. They lose nothing, and wait for the store. A third copy of each is a change of design. The claim was in 0.4.0's changelog only. |
| A diverged program was stopped before anybody saw it | It may have served others | The stronger, [again](../bugs/successor-served-before-a-witness-was-heard.md), but for an anchor that takes over 250 ms. Waiting for that one without limit would break promise 8. |
| No good copy is dropped, and a copy has no custody | The known issues | The stronger, by [one rule for drops](../bugs/the-last-good-copy-was-dropped.md) and [one for custody](../bugs/copy-sealed-the-originals-logs.md). A snapshot of a stopped cluster [cannot be told](custody-and-the-stores.md). |
| Stores and caches hold only ciphertext | Machine code and backtraces are in the clear | Both. Machine code is in no store in the clear, but the kernel must map it from an executor's disk. A backtrace has only the names of functions. |
| No healthy node exits | An anchor that wakes after 35 s exits | Both. That anchor has been declared dead, and its programs have been told that their connections are gone. Its exit is what makes that true, and it must not join a copy that has disowned it. |
| Expiry closes no connection | Each reconnection is checked | The stronger: [fixed](../bugs/expiry-closed-a-resuming-connection.md). |
| A new leader in half a second | A second or two | The stronger, and a second and a half if the old one has only lost the metadata. |
| Files keep permissions, and `/` is `files` | They do not | The stronger: [fixed](../bugs/files-had-no-permissions-or-time-of-change.md). |
| A page names the tests of each promise | It had none for 21 to 41 | The stronger. It has them now. |
