# An independent review of custody, waiting for a lost checkpoint, and the controller's parts

## What broke

### A copy of the metadata nodes used the original's journal and store nodes

**How it showed.** The three metadata disks of a running replicated cluster were copied, and started on other ports. The copy led with custody, sealed the original's log, which evicted
the original's executor, and ran its program from the original's store nodes. Neither `status` spoke of a copy.

**Cause.** Such a copy has its own index of the store nodes, so the original's generations never show in it. That was taken for a store of its own. But the index, the ledgers and the boots all name
nodes by address.

| Option | |
|---|---|
| Doubt whenever the disks differ | Every cold restore of a whole replicated cluster would need `claim-store`. And a doubt leads after 10 s, so it would still seal the original's logs. |
| Ask the last leader whether it leads | Followers and a deposed leader of our own answer at that address too. |
| Have journal and store nodes say whose metadata nodes they use | It would cover a paused original too, but needs a new request in BookKeeper's protocol. Not built. |
| **Ask the old metadata nodes for their disks** | Chosen. Each confirmation records their addresses. If none of our disks is a recorded one, and a node there still serves one, the original runs and the controller exits. |

It rests on an answer, never on silence, and costs nothing while any disk is the same. The same drill now ends after 5 s, and the original has no event. A cluster that lists only one metadata address is
not checked, since that address may lead to another node each time.

### `logs` printed another program's output

**How it showed.** A cluster started `alice`, which printed a line and failed. Its metadata and journal were then restored from before that. It started `bob` under the same id, and `logs bob` printed
Alice's line, also after `claim-store`.

**Cause.** Without custody, `put` leaves an object that exists and reports success. Layers were given a tag for that, and consoles were not.

Recording the owner inside the object would have hidden Alice's output, but lost Bob's. So the key now ends in the spec's uid. A console that 0.3.0 saved is still read where there is no newer one.

### Two leaders of one cluster took each other for a copy

A leader listed the store after its put, and judged that by the record which it had read before. A generation that a deposed leader had noted meanwhile looked like a rival's. That cost custody for 3 s, and
twice in a row would have stopped a new leader. It was found by reading, and shown by a test that interleaves two raises. A rival now counts only if the record has not changed.

## What held

- A local cluster was restored from `cp -a` three times, with no doubt.
- A cluster that 0.3.0 wrote, with a fork, a failed program and a removed one, opened after `kill -9` with no doubt. The failed one's output was there.
- With their layers moved away and executors' disks wiped, two programs waited and were named in `status`, through a change of leader and a drain. `stop` and `rm` ended one. The other answered 2 s after its layers were put back.
- By reading: a repair reads back what it put, so it cannot claim to have overwritten. A key is retired only by a census of the store, so an object that was not encrypted again keeps its key.
- By reading: the placer, the policies and the leader's two queues were compared with 0.3.0's placement, moves and evacuation. No change was found that the journal does not list.

## What is left

All of this is by reading.

- With store nodes, a copy that starts while none of the original's metadata nodes answers has custody, and uses whichever of the original's other nodes it reaches.
- Without custody, a program that ends a second time keeps its first output, and deploying again does not replace a corrupt module.
- Controllers that are each given one different metadata node see different disks, and the second to lead would doubt. The documents list all three.
- A file system that does not keep inode numbers, as some FUSE mounts do not, would make the embedded journal look swapped until its nodes restart.
