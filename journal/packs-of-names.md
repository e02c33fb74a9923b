# Packs of names

**The problem.** An object on store nodes took two znodes, and [40,000 full histories have 2 to 26 million objects](points-in-pages.md#znodes). The advised heap of 4 GiB had room for four million.

| Option | Verdict |
|---|---|
| One znode for an object | ZooKeeper spends about 330 bytes on a znode, and keeps its name twice. Ten million would still need 5 GB, and a follower could not be sent them in its 20 s. |
| Pack a closed point's layers into one object | The pager, the audit, backups and the deleter would all have to learn it, and every byte would be written again. |
| A task that packs old names | An object would then move between two forms, and a collector that missed it in both would delete it. |
| Pages by id, and other pages by name | Each change would rewrite two, and each name would be there twice. |
| Pack every name | The simplest. But a small store would rewrite a pack for every object, to save nothing. |
| **A name is packed if its bucket already has 32 that are not** | Chosen. What earlier levels stored is just names that are not, so nothing is migrated. |

There are 65,536 packs, by the hash of a name's first two segments, so a program's objects are in one. A pack is the ledgers' usual metadata, compressed together. A name keeps its form until it is deleted, also when it is written again.

**An id ends in its pack's number.** So repair and the collector, which know only ids, find an entry with one read, and ZooKeeper's leader can confirm that an orphan is absent by checking one version. Ids are reserved before their names are known, so a reservation is now for the first 47 bits.

| A metadata node's live heap, by `crowd.py --executors 2 --stores 76 --seconds 0 0 0` | Znodes | MB |
|---|--:|--:|
| Empty | 4,865 | 12.8 |
| 266 programs with 254 objects each, before | 139,767 | 81.3 |
| The same now | 21,802 | 26.0 |
| With 32 each, of which none is packed | 21,544 | 22.8 |

So an object took 1,014 bytes, and a packed one adds 54. That includes ZooKeeper's cache of its last transactions, and the benchmark's names are more alike than real ones. With varied names, sizes and nodes, a unit test finds 31 to 39 bytes.
By arithmetic, 40,000 histories of 650 objects take 1.3 GB at 50 bytes, beside 130 MB for the names that are not packed and 640 MB for the controller's pages. **No tree of that size has been made.**

## What it costs, and what is left

- Publishing takes a read before its transaction. Each change to a packed name writes its whole pack, which is 8 KB for 254 objects and 20 for 650. At 670 changes a second that is 5 to 20 MB of log.
- A pack takes 4,096 names, and further ones get znodes again. An empty pack stays.
- A store node of an earlier level would take packed objects for orphans, and delete them after six hours. [The step](../docs/operations/upgrading.md#step-to-a-new-format-level) restarts every store node first, but one may be forgotten. So a new one takes away the right to write `/named/ids`, with which each old collection begins. The old node then frees no space, and its log blames the metadata nodes. That was tried with a cluster that 0.5.0 had stored, whose programs went on. It also repairs no packed object, and `status` does not name it.
- The leader's scan and its audit still hold every name in memory, every five minutes. At ten million that is over a gigabyte.
- After a restart of every store node, each copy is still checked and recorded by a transaction of its own.
