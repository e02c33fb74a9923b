# Smaller records

## The problem

A program had two records, and each record two znodes: ZooKeeper's version starts again when a znode is recreated, so a child znode held a random generation.
With the store's two, a sleeper cost each metadata node 7 KB of resident memory. A commit also reserved 544 bytes for each write and stopped at 480 KB, so a rack's 2,700 victims took about six in a row.

## Options

| | Znodes | Why not |
|---|---|---|
| The spec inside the record | 1 | Every checkpoint and failover would write the spec again, which may be 128 KB. |
| Specs shared by content | 1 | It needs counts of references, and an order between commits. The goal was met without. |
| Many programs in one znode | under 1 | A rack's victims are spread over all of them. |
| **No generation, and compressed** | 2 | Chosen. The others were not built. |

Every commit of the leader rewrites the lease by compare-and-swap, so no other key needs a version. `Op::PutGuarded` says that. It also ended the reading back of versions after a commit whose answer was lost.

A record is too short for zstd alone, so it has a dictionary. The JSON inside is unchanged, and so are the rules for adding a field.

| | JSON | Stored |
|---|---|---|
| A running program's record, with a test's small numbers | 434 bytes | 84 |
| Its spec, which is also encrypted | 273 | 167 |

With 20,000 sleepers and the store in files, a metadata node's live heap grew by **1,128 bytes and 2.0 znodes** for each. With the store's own znodes it was 1,966–2,103 bytes and 4.1–4.2.
Those are live objects, as `jcmd` counts them, and do not compare with the resident 7 KB. They were not measured for each change apart. A test holds 2,000 victims to one commit.

A spec is compressed before it is encrypted, so its length tells a little about its content. Secrets are not in specs.

## The migration

There is no step that must finish. Both forms are read, and a leader queues those of level 1 as routine changes, 2,048 at a time. One commit replaces a program's spec and record, and drops their generations.
