# Encrypting what is stored

*Two parts are overturned: objects are now [encrypted in ranges](layer-format-2.md), and [executors' files are encrypted too](encrypting-executors-files.md).*

2027-01-01

## The problem

Our own test for secrets showed it: to prove that its search worked, it found a conversation in the journal's files and in the
store's. Whoever could write to the bucket could also change a program's memory, since our checksums have no key. And `rm` could not say when a program's bytes were gone,
because BookKeeper recycles its files when it likes. Encrypting the disks helps with none of this against somebody who can
talk to a store.

So `checkpoint::Store` and the journal encrypt, and there is no way to open either without keys.

## The cipher

CPU time on a 2.8 GHz Xeon with VAES, under a load average of over 300, so the ratios say more than the figures. Median and worst of
five runs, taken in turn. Each copies 100 MB into a new mapping, which a `put` must: its caller keeps the layer.

| | CPU-s a GB | Worst |
|---|---|---|
| The copy alone | 0.81 | 0.96 |
| The copy alone, into huge pages | 0.40 | 1.02 |
| AES-256-GCM in segments of 256 KiB | 0.93 | 1.23 |
| **The same, into huge pages** | **0.63** | 1.07 |
| The same, copying it all and then encrypting it all | 0.89 | 1.66 |
| ChaCha20-Poly1305 in segments, into huge pages | 1.45 | 1.70 |

Most of the cost is fresh memory, and not the cipher. Segments keep the bytes in a core's cache between the copy and
the cipher, and let the task yield. The tags and the trailer come last, so a `get` decrypts where the download lies, and copies nothing more.
Encrypting as the upload goes would save the copy, but needs multipart uploads of every backend.

`cargo run --example encryption-cost` measures the real code. On the same machine, in the dev profile:

| | Write | Read |
|---|---|---|
| Object of 200 kB, CPU-s a GB | 0.85 | 0.78 |
| 4 MB | 0.91 | 0.75 |
| 100 MB | 0.65 | 0.70 |
| Entry of 16 B, µs | 1.1 | 1.0 |
| 1 kB | 1.4 | 1.3 |
| 16 kB | 4.5 | 4.1 |

An object's read includes a copy that was there before. An entry is a batch of many programs' events, and grows by 41 bytes.
An upload holds a second copy of its layer while it lasts. We have not measured a whole cluster before and after.

## Nonces

GCM allows 2³² random nonces under one key, which a million entries a second use up in 72 minutes.

- **A counter** needs no randomness, and a log's position is one. But an object can be written twice with different bytes,
  and 300 executors would have to share its counter.
- **A key for each log** costs least: 0.36 µs for an entry of 1 kB, against 0.85. It is a second scheme beside the objects'.
- **A key for each message.** We chose this. It is an HMAC, under the data key, of the object's name or the entry's log and position,
  its length, and 96 random bits. A key repeats only if one place is written twice with the same salt, so volume does not matter. And a message that is moved,
  cut short or replayed elsewhere is opened with the wrong key, with no separate check to forget.

The salts come from a generator that the caller seeds, so the simulation runs this code and still repeats itself.

## A key that has not arrived

A reader that lacks an object's key must wait. Calling it corrupt would have the audit overwrite it, or end a program. But then one
flipped bit in a key's id would make a program wait for ever.

- **A checksum on the id** stops accidents, and not somebody who can mend the checksum.
- **Calling every unknown id corrupt** is nearly right, since a key becomes current only once all executors have it. It fails for an
  executor that is between leaders, and would make safety rest on a protocol elsewhere.
- **Signing the id.** We chose this. Eight bytes of HMAC cover the id and the format version, under a key that never changes and
  encrypts nothing. A genuine id that is new is awaited, a genuine version that is unknown is unsupported, and all else is corrupt.
  Whoever steals that key can make a program wait, which deleting its objects does too.

## The first entries of a log

An executor used to write idle entries from the moment that it had a log, before any controller had answered.

- **In the clear, or empty.** A reader would have to accept those, so a forger could blank real entries.
- **Fetching the keys first** needs a second kind of control connection, and a boot's keys could still be stale when it joined.
- **Not writing yet.** We chose this. The log starts when the boot is first sent the ring, and does not count as stalled until then.
  The controller takes a stalled log for a zombie's, but a zombie has been sent a ring, so that check still holds.

## Letting go of a key

Rotation is little use if the old key is accepted for ever, and a sleeper would keep it for ever.

**Moving data off a key** is the audit's job. It reads every object anyway, so it stores again one that is under an old key. It does
so only on an executor that has a good copy of its own, and reads the result back, since [no copy is given up on trust](auditing-the-store.md).
We rejected having the controller do it: 2 TB would pass through one machine, which would overwrite objects that have no other copy.

**Knowing that a key is unused.** We thought of recording each layer's key in its lineage, but the audit would then have to change the metadata
to rewrite an object, and consoles, modules and logs would each need a record too. So the leader looks, when an operator asks: 25 bytes of each
object, and the first entry of each log. That is 400,000 requests for a full cluster, which is too many to repeat unasked. Three things
could make the count wrong.

| | So |
|---|---|
| An upload that began before the rotation lands after the count. | An executor reports the oldest key that any write still holds. |
| A lost object is put back from a backup, under its old key. | Nothing is retired while a named object cannot be seen. |
| A bookie that lags makes an open ledger look empty. | A log that is known to have entries must show one. |

Keys are retired by command and never by themselves, since only the operator knows of the backups.

## What else had to change

- Manifests were in the metadata store in the clear, `[env]` and all. They are now encrypted like specs.
- A controller that finds the ring missing from an existing cluster refuses to lead. With a new one, every checkpoint would look corrupt.
- Chaos told a good cached file by comparing it with the store's. It now uses the file's own checksum.

## What is left

- Executors' caches are plaintext, since workers read them a page at a time and hold no key.
- There is no key for each program, so `rm` cannot make one program's bytes unreadable at once. Entries are compressed across programs.
- Nothing authenticates where a log ends, nor the lineages in the metadata store.
- An entry that fails authentication is not looked for on the other bookies. Accidental damage is, as BookKeeper's checksum catches it first.
- A failed program's layers and an ended one's console keep their key until `rm`.
