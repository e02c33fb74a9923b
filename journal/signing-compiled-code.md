# Signing compiled code

2027-01-01

**The problem.** Executors load machine code from the store, so that a failover never waits for a compiler. It ended in an
xxh3 checksum, which anybody can compute. An independent review replaced the `.text` section, fixed the checksum, and ran its own
system calls on an executor, with no certificate, token or key. Reading the same code showed three more ways in: one module's genuine
code could be copied over another's, a cached file was mapped after it was checked, so writing to it changed running code, and
`driftwood replay` never compared a module with its hash.

| Option | For | Against |
|---|---|---|
| Every executor compiles for itself | No key | Seconds of every core on 300 machines for each deploy, and again on a new machine. Its disk still needs a check. |
| A SHA-256 of the code in the metadata | No key | There is one for each module and each kind of engine. An executor of another version compiles its own, so it would need a way to publish digests, and the controller a way to delete them. |
| A signature that only controllers can make | An executor cannot sign | An executor could not keep or share what it compiles. It can rewrite the metadata anyway. |
| **An HMAC under a cluster key** | No new state. The same check serves the store, the disk and the command line. | Every executor can sign. |

The key is derived from `--secrets-key-file`, so no store holds it even encrypted, and executors are told it with their surroundings.
If it changes, each module is refused once and compiled again. The command line has a key for each user, outside its cache.

**Between the check and the use.** A sealed `memfd` would be airtight, but every executor loads every module, and all of each would
then stay in memory. We write the checked bytes to a file with no name (`O_TMPFILE`) and map that. The kernel can still drop unused
pages, and the file can be reached only through `/proc`, by somebody who could attach a debugger anyway. It costs a second copy on
disk. It does not defend against a device that returns other bytes than it was given.

A device did return other bytes, so [modules now run from a sealed `memfd`](bugs/a-flipped-bit-changed-a-running-program.md) after all.
