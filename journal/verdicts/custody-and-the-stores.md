# Verdicts on custody, the journal and the metadata nodes

| Failure | Verdict | Why |
|---|---|---|
| A snapshot of whole disks gets custody if the original has been stopped ever since | No fix is possible | At the original's addresses, every byte that it can read is as in a plain restart. At others it [waits for a bookie](../bugs/copy-sealed-the-originals-logs.md). |
| A copy that reaches none of the original's metadata nodes seals the original's logs | Fixed | [It waits for its bookies.](../bugs/copy-sealed-the-originals-logs.md) |
| A copy cannot see an original that still runs 0.3.0 | Fixed with journal nodes. With the embedded journal no fix is possible | There it is [byte for byte an upgrade](../bugs/corners-of-custody.md). |
| A copy that starts while the store is down keeps the original's anchors, and its programs outlive its controller | Fixed | [Corners of custody](../bugs/corners-of-custody.md) |
| Controllers with one metadata node each doubt a sound cluster | Fixed | [The same](../bugs/corners-of-custody.md) |
| Under a new leader, a successor serves before an anchor contradicts it | Fixed | [It asks every anchor that the leader has not heard out.](../bugs/successor-served-before-a-witness-was-heard.md) |
| The journal loses synced entries that no living anchor has seen output of, and there is no verdict | No fix is possible | All that is left is [as if they had never been written](../bugs/disks-that-all-go-back.md). |
| A zombie whose clock stood still for a week passes the journal's fence | Fixed | [Bookies end old connections.](../bugs/zombie-with-a-stopped-clock-outlasted-its-fence.md) |
| A replay runs out of native stack where its run did not | Fixed, but for the very edge of the stack | [It empties the stack where a capture could have.](../bugs/replay-ran-out-of-native-stack.md) |
| The lease is not fenced at a count of -1 | Fixed | [It is created anew.](../bugs/lease-was-unfenced-at-a-count-of-minus-one.md) |
| The good copies of a forged entry are not tried | Fixed | [Reads and seals pass over it.](../bugs/forged-entry-hid-its-good-copies.md) |
| Stores that agree to can end a log early, or name an older checkpoint | No fix is possible | An older state carries the cluster's own signatures. It is [disks that all go back](../bugs/disks-that-all-go-back.md), on purpose. |
| A plain layer on an executor's disk is accepted | Fixed, but for layers that 0.3.0 stored | [Only its names count.](../bugs/planted-plain-layer-was-accepted.md) |
| After a power cut every journal and metadata node is needed | No fix is possible | [Two disks cannot tell two histories apart.](../bugs/a-power-cut-needs-every-node.md) |
| One journal node down and another restarted block a seal | Fixed among five nodes. Among three no fix is possible | [Five copies are the default.](../five-journal-copies.md#five-by-default) With three, [one old disk could hide the end](../bugs/a-seal-waits-for-a-dead-journal-node.md). |
| A bookie refuses its disk after one flipped bit in the cluster's id | Fixed | [Its other cookie decides.](../bugs/flipped-bit-in-a-cookie-kept-a-bookie-down.md) |
| A slow listing is taken for a dead metadata node | Fixed | [Its patience grows.](../bugs/slow-listing-was-taken-for-a-dead-server.md) |
| The metadata nodes' default heap does not hold a million programs | Fixed | [It follows the machine.](../bugs/metadata-nodes-heap-was-too-small.md) |
