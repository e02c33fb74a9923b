package driftwood;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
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
    private static final int SNAPSHOTS_KEPT = 3;

    /** Where the files were cut off, until a snapshot has been taken of what was left. */
    private volatile Long truncatedTo;
    /** Held while a snapshot is written, which goes on in the background even after the leader has gone. */
    private final Object snapshots = new Object();

    private volatile ZKDatabase database;
    /** The thread that is loading the files. It saves the empty tree if it finds none. */
    private volatile Thread restorer;
    private volatile boolean isClearing;

    public CheckedFiles(File dir) throws IOException {
        super(dir, dir);
    }

    /** A database whose snapshots end with the zxid of the last write that they may hold any part of. */
    public ZKDatabase newDatabase() {
        return new ZKDatabase(this) {
            /** ZooKeeper's own would still count as loaded for a moment after it has replaced the tree. */
            @Override
            public void clear() {
                isClearing = true;
                super.clear();
                isClearing = false;
            }

            @Override
            public DataTree createDataTree() {
                return new Tree();
            }
        };
    }

    /**
     * From now on, only the tree that {@code database} has loaded is saved. One that it has discarded may hold
     * dropped writes, and one that it is still loading has holes.
     */
    public void saveOnly(ZKDatabase database) {
        this.database = database;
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
        // If no file is left, ZooKeeper saves the empty tree, which clears it.
        Long end = truncatedTo;
        Replay replay = new Replay(tree, listener);
        long last;
        restorer = Thread.currentThread();
        try {
            last = super.restore(tree, sessions, replay);
        } finally {
            restorer = null;
        }
        // A snapshot is taken while writes go on, and digests match only from the last that it saw.
        DataTree.ZxidDigest awaited = tree.getDigestFromLoadedSnapshot();
        if (replay.isBroken || (awaited != null && awaited.getZxid() < last)) {
            long before = replay.jumpedTo == null ? last : replay.jumpedTo;
            throw new IOException(String.format("its logs and snapshots lack writes from before zxid %#x", before));
        }
        if (end != null && (awaited != null || (isWrite(end) && last < end))) {
            throw new IOException(String.format("its logs and snapshots cannot go back to zxid %#x", end));
        }
        return last;
    }

    /** A write may change the sessions before it reaches the {@link Tree}. */
    @Override
    public void processTransaction(TxnHeader header, DataTree tree, Map<Long, Integer> sessions, Record txn)
            throws NoNodeException {
        synchronized (tree) {
            super.processTransaction(header, tree, sessions, txn);
        }
    }

    /**
     * Removes every write after {@code zxid}, newest first, so that a crash leaves no hole.
     *
     * <p>ZooKeeper would keep them in a snapshot, such as the one that a server takes as it tries to lead.
     * It would also keep the first of them in a log that lacks {@code zxid} itself.
     */
    @Override
    public boolean truncateLog(long zxid) {
        try {
            synchronized (snapshots) {
                truncatedTo = zxid;
                deleteSnapshotsAfter(zxid);
            }
            rollLog();
            for (File log : newestFirst("log")) {
                if (Util.getZxidFromName(log.getName(), "log") <= zxid) {
                    boolean isCut = super.truncateLog(lastLoggedUpTo(zxid));
                    sync(log);
                    return isCut;
                }
                delete(log);
            }
            return true;
        } catch (IOException error) {
            // The tree has been emptied by now, so the server must exit, which this makes it do.
            error.printStackTrace();
            return false;
        }
    }

    /**
     * ZooKeeper writes over a snapshot in place unless it is to sync it, and the old one may be the only
     * copy of what a leader sent. So may the one that follows a truncation.
     */
    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) throws IOException {
        synchronized (snapshots) {
            if (!maySave(tree)) {
                return null;
            }
            boolean replaces = snapshot(tree.lastProcessedZxid).exists();
            File snapshot = super.save(tree, sessions, sync || replaces || truncatedTo != null);
            truncatedTo = null;
            return snapshot;
        }
    }

    /**
     * Deletes the files that the newest few snapshots have replaced. ZooKeeper does so once an hour, in which a
     * busy server writes a hundred snapshots.
     */
    public void purge() {
        synchronized (snapshots) {
            try {
                List<File> kept = findNValidSnapshots(SNAPSHOTS_KEPT);
                if (kept.size() == SNAPSHOTS_KEPT) {
                    // They are written without a sync, and the logs that lead to this one are about to go.
                    sync(kept.get(SNAPSHOTS_KEPT - 1));
                    sync(getSnapDir());
                    PurgeTxnLog.purge(getSnapDir().getParentFile(), getSnapDir().getParentFile(), SNAPSHOTS_KEPT);
                }
            } catch (IOException error) {
                System.err.println("warning: cannot delete old snapshots and logs for now: " + error);
            }
        }
    }

    private boolean maySave(DataTree tree) {
        if (database == null) {
            return true;
        }
        boolean isWhole = restorer == Thread.currentThread() || (!isClearing && database.isInitialized());
        return isWhole && database.getDataTree() == tree;
    }

    /** An epoch's zxid 0 is no write. It stands for the history that the epoch began with, which is committed. */
    static boolean isWrite(long zxid) {
        return ZxidUtils.getCounterFromZxid(zxid) != 0;
    }

    private void deleteSnapshotsAfter(long zxid) throws IOException {
        for (File snapshot : newestFirst("snapshot")) {
            long asOf = Util.getZxidFromName(snapshot.getName(), "snapshot");
            if (asOf > zxid && isWrite(asOf)) {
                delete(snapshot);
            }
        }
        // The name says only where a snapshot began. A server that loses its leader applies the rest of its log.
        while (true) {
            DataTree tree = new DataTree();
            long asOf = new FileSnap(getSnapDir()).deserialize(tree, new ConcurrentHashMap<>());
            DataTree.ZxidDigest lastSeen = tree.getDigestFromLoadedSnapshot();
            if (lastSeen == null || lastSeen.getZxid() <= zxid) {
                return;
            }
            delete(snapshot(asOf));
        }
    }

    private File snapshot(long zxid) {
        return new File(getSnapDir(), Util.makeSnapshotName(zxid));
    }

    private List<File> newestFirst(String kind) {
        return Util.sortDataDir(getSnapDir().listFiles((dir, name) -> name.startsWith(kind + ".")), kind, false);
    }

    private long lastLoggedUpTo(long zxid) throws IOException {
        long last = zxid;
        try (TxnIterator log = readTxnLog(zxid, false)) {
            for (; log.getHeader() != null && log.getHeader().getZxid() <= zxid; log.next()) {
                last = log.getHeader().getZxid();
            }
        }
        return last;
    }

    private static void delete(File file) throws IOException {
        Files.delete(file.toPath());
        sync(file.getParentFile());
    }

    private static void sync(File file) throws IOException {
        try (FileChannel channel = FileChannel.open(file.toPath())) {
            channel.force(true);
        }
    }

    /** ZooKeeper's own would end a snapshot that saw half of a write with the zxid of the write before. */
    private static final class Tree extends DataTree {
        @Override
        public synchronized ProcessTxnResult processTxn(TxnHeader header, Record txn, boolean isPart) {
            return super.processTxn(header, txn, isPart);
        }

        @Override
        public boolean serializeZxidDigest(OutputArchive archive) throws IOException {
            synchronized (this) {
                // Waits for the write that is being applied, and holds up no other while the disk is busy.
            }
            return super.serializeZxidDigest(archive);
        }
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
