package driftwood;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * ZooKeeper's snapshots and logs, which refuse to load if writes are missing from their middle.
 *
 * <p>Zxids count up within an epoch, but nothing says where an epoch ended. So ZooKeeper goes on from
 * a log that has lost its end to the next, and serves a tree with a hole in it. Each transaction has a
 * digest of the leader's tree, though, and here ours must match one after every jump in the zxids.
 * No more is asked, because a busy leader gets some digests wrong.
 *
 * <pre>
 *   driftwood.CheckedFiles DATA_DIR     loads the files; if it cannot, prints why and exits with 65
 * </pre>
 */
public class CheckedFiles extends FileTxnSnapLog {
    static final int DAMAGED = 65;

    CheckedFiles(File dir) throws IOException {
        super(dir, dir);
    }

    public static void main(String[] args) throws IOException {
        CheckedFiles files = new CheckedFiles(new File(args[0]));
        try {
            files.restore(new DataTree(), new ConcurrentHashMap<>(), (header, txn, digest) -> {});
        } catch (IOException | RuntimeException damage) {
            System.out.println(damage.getMessage() == null ? damage : damage.getMessage());
            System.exit(DAMAGED);
        }
        System.exit(0);
    }

    @Override
    public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
        Replay replay = new Replay(tree, listener);
        long last = super.restore(tree, sessions, replay);
        // A snapshot is taken while writes go on, and digests match only from the last that it saw.
        DataTree.ZxidDigest awaited = tree.getDigestFromLoadedSnapshot();
        if (replay.isBroken || (awaited != null && awaited.getZxid() < last)) {
            long before = replay.jumpedTo == null ? last : replay.jumpedTo;
            throw new IOException(String.format("its logs and snapshots lack writes from before zxid %#x", before));
        }
        return last;
    }

    private final class Replay implements PlayBackListener {
        private final DataTree tree;
        private final PlayBackListener listener;
        private Long previous;
        /** The first zxid after a jump that no digest has vouched for yet. */
        private Long jumpedTo;
        private boolean isBroken;

        Replay(DataTree tree, PlayBackListener listener) {
            this.tree = tree;
            this.listener = listener;
        }

        @Override
        public void onTxnLoaded(TxnHeader header, Record txn, TxnDigest digest) {
            listener.onTxnLoaded(header, txn, digest);
            if (previous == null) {
                previous = getLastSnapshotInfo() == null ? 0 : getLastSnapshotInfo().zxid;
            }
            if (jumpedTo == null && header.getZxid() != previous + 1) {
                jumpedTo = header.getZxid();
            }
            previous = header.getZxid();
            if (jumpedTo != null && digest != null && tree.getDigestFromLoadedSnapshot() == null) {
                isBroken = digest.getTreeDigest() != tree.getTreeDigest();
                jumpedTo = isBroken ? jumpedTo : null;
            }
        }
    }
}
