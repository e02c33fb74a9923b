# A new cluster was made over an old one, and destroyed it

**How it showed.** In four ways, each of which lost every program.

- `up` found no metadata, made a new cluster, and overwrote the old one's checkpoints.
- A staging cluster that was given production's store deleted its checkpoints, as every cluster counts its programs from 1.
- Metadata nodes that booted before their disks were mounted formed a blank ensemble, and erased each real disk as it returned.
- Running journal nodes joined such an ensemble, and deleted the ledgers that it did not list.

**Cause.** Only bookies had an id, one for the journal and one for the store, and they looked at it only when they started.

**Fix.** A cluster has one random id. A mismatch is refused with both ids named, before anything is written.

| Where | How it is kept | Test |
|---|---|---|
| The metadata store | The key `cluster/id`. It is written only if no disk or store names a cluster, and no store holds programs' data. | `up_makes_no_new_cluster_over_one_whose_metadata_is_missing` |
| S3, or the embedded store | An empty object, `cluster/ID`. A node does not touch the store until it has seen that. Only a controller writes it, and puts it back if the store is emptied. An empty store at a URL that the cluster has never used is refused. | `a_second_cluster_is_refused_the_checkpoint_store_of_the_first` |
| The embedded journal, and nodes' disks | An empty file, `.cluster.ID`. | `a_node_with_a_mistyped_store_is_refused_even_with_an_empty_disk` |
| Metadata nodes | The same file, among ZooKeeper's. No node votes beside one of another cluster. | `a_real_disk_is_left_alone_beside_nodes_that_came_up_without_theirs` |
| Journal and store nodes | It is BookKeeper's instance id. A disk that names a cluster makes no tree in an ensemble that has none. | `a_journal_node_makes_nothing_in_a_blank_ensemble_and_a_running_controller_stays_out` |
| Sessions with ZooKeeper | Each new session of a controller, an executor or a repairer reads the id first. | the same |

The two kinds of bookie used to have different ids, which also kept each from the other's disk. An independent review found that with one id, a store node
discarded a journal node's write-ahead log. Each now refuses a disk that has the other's directories: `journal_and_store_nodes_refuse_each_others_disks`.

ZooKeeper compares only epochs, so a blank ensemble that has had two elections outvotes a real disk that has had one. The id
must therefore be known before ZooKeeper starts, and it is the metadata nodes that draw it: when all three wait, and none has one. They
refuse if `--disk-fingerprint` shows that the one which draws has run before. A disk that was found empty in an old cluster no longer
votes for being ahead of another empty one, which would have let one lagging disk overwrite two that were merely not mounted yet.

**What is left.**

- Two cases were fixed later: [a peer of another cluster that is out of reach at the start](metadata-node-joined-another-cluster.md), and
  [a checkpoint store that is not mounted](unmounted-store-made-sleepers-diverged.md).
- A copy of a cluster's stores has its id. Never restore a whole cluster's metadata from a backup.

**Cost.** A new cluster waits for its checkpoint store to answer. With two metadata disks empty, the third no longer
refills them unless one is given `--trust-disk`. A start of a metadata node waits up to 1 s for a peer that is frozen, and one of a controller or an executor up to
2 s for a silent S3, or 10 s for a directory that hangs. Each ZooKeeper session costs one more read, and each controller lists one directory of S3 every 10 s. None of this was
measured. Clusters that were made before this have no id, and are refused.
