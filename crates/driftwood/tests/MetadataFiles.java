import driftwood.CheckedFiles;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;

/** Takes a server's files through the steps that ZooKeeper does. Usage: MetadataFiles truncate|snapshot EMPTY_DIR */
public class MetadataFiles {
    static final long FIRST = 1L << 32;
    static final long SECOND = 2L << 32;

    final File dir;
    final CheckedFiles files;
    final ZKDatabase database;

    MetadataFiles(File dir) throws IOException {
        this.dir = dir;
        files = new CheckedFiles(dir);
        database = files.newDatabase();
        database.loadDataBase();
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("truncate")) {
            truncate(args[1]);
            truncateDuringSnapshot(args[1]);
            truncateHalfAppliedWrite(args[1]);
        } else {
            snapshotAgain(args[1]);
            snapshotWithinSessionsEnd(args[1]);
            snapshotDuringLoad(args[1]);
        }
        System.exit(0);
    }

    /** A follower that was sent a snapshot becomes the leader, and so takes one of the same zxid. */
    static void snapshotAgain(String dir) throws IOException {
        MetadataFiles wasSent = new MetadataFiles(new File(dir, "was-sent"));
        wasSent.apply(FIRST + 1).snapshot(true);
        DataTree tree = new DataTree() {
            @Override
            public void serialize(OutputArchive archive, String tag) throws IOException {
                new MetadataFiles(wasSent.dir).assertHolds(FIRST + 1);
                super.serialize(archive, tag);
            }
        };
        tree.lastProcessedZxid = FIRST + 1;
        wasSent.files.save(tree, wasSent.database.getSessionWithTimeOuts(), false);
    }

    /** The thread that takes a snapshot stalls for an election, and fetches a tree that is yet to be loaded. */
    static void snapshotDuringLoad(String dir) throws IOException {
        MetadataFiles loading = new MetadataFiles(new File(dir, "loading"));
        loading.files.saveOnly(loading.database);
        loading.log(FIRST + 1).database.clear();
        // This is the part of the leader's tree that has come so far.
        loading.apply(SECOND + 2).database.setlastProcessedZxid(0);
        loading.snapshot(false);
        new MetadataFiles(loading.dir).assertHolds(FIRST + 1);

        CheckedFiles empty = new CheckedFiles(new File(dir, "empty"));
        ZKDatabase first = empty.newDatabase();
        empty.saveOnly(first);
        first.loadDataBase();
        loading.require(empty.findMostRecentSnapshot() != null, "a first load saved no snapshot");
    }

    /** A whole snapshot is taken after a committed write has ended a session, and before it reaches the tree. */
    static void snapshotWithinSessionsEnd(String dir) throws IOException {
        MetadataFiles ending = new MetadataFiles(new File(dir, "ending"));
        Request create = write(FIRST + 1);
        ((CreateTxn) create.getTxn()).setEphemeral(true);
        ending.database.append(create);
        ending.database.processTxn(create.getHdr(), create.getTxn(), null);
        TxnHeader end = new TxnHeader(1, 2, FIRST + 2, 0, ZooDefs.OpCode.closeSession);
        ending.database.append(new Request(1, 2, end.getType(), end, null, end.getZxid()));
        ending.database.commit();
        ending.snapshot(false).assertHolds(FIRST + 1);
        new MetadataFiles(ending.dir).assertHolds();
    }

    static void truncate(String dir) throws IOException {
        MetadataFiles triedToLead = new MetadataFiles(new File(dir, "tried-to-lead"));
        triedToLead.log(FIRST + 1, FIRST + 2, FIRST + 3).snapshot(false);
        triedToLead.assertTruncates(FIRST + 2, FIRST + 1, FIRST + 2);

        MetadataFiles rolled = new MetadataFiles(new File(dir, "rolled"));
        rolled.log(FIRST + 1).log(FIRST + 2, FIRST + 3).log(FIRST + 4).log(FIRST + 5);
        rolled.assertTruncates(FIRST + 2, FIRST + 1, FIRST + 2);

        MetadataFiles newEpoch = new MetadataFiles(new File(dir, "new-epoch"));
        newEpoch.log(FIRST + 1, SECOND + 1).assertTruncates(SECOND, FIRST + 1);

        for (long asOf : new long[] {FIRST + 1, SECOND}) {
            MetadataFiles wasSent = new MetadataFiles(new File(dir, "was-sent-" + asOf));
            wasSent.apply(FIRST + 1).database.setlastProcessedZxid(asOf);
            wasSent.snapshot(true).log(SECOND + 1).assertTruncates(FIRST + 1, FIRST + 1);
        }

        MetadataFiles noLog = new MetadataFiles(new File(dir, "no-log"));
        noLog.log(FIRST + 1).apply(FIRST + 2).apply(FIRST + 3).snapshot(true).assertRefuses(FIRST + 2);

        MetadataFiles noFile = new MetadataFiles(new File(dir, "no-file"));
        noFile.require(new File(noFile.files.getSnapDir(), "snapshot.0").delete(), "it has no first snapshot");
        noFile.apply(FIRST + 1).apply(FIRST + 2).snapshot(true).assertRefuses(FIRST + 1);

        MetadataFiles fuzzy = new MetadataFiles(new File(dir, "fuzzy"));
        fuzzy.log(FIRST + 1, FIRST + 2).database.setlastProcessedZxid(FIRST + 1);
        fuzzy.snapshot(false).assertTruncates(FIRST + 1, FIRST + 1);

        // The thread that takes a snapshot has fetched the tree, and then stalls for a whole election.
        MetadataFiles late = new MetadataFiles(new File(dir, "late"));
        late.files.saveOnly(late.database);
        DataTree fetched = late.log(FIRST + 1, FIRST + 2).database.getDataTree();
        late.assertTruncates(FIRST + 1, FIRST + 1);
        late.files.save(fetched, late.database.getSessionWithTimeOuts(), false);
        new MetadataFiles(late.dir).assertHolds(FIRST + 1);
    }

    /** A server loses its leader and applies the rest of its log, all while it takes a snapshot. */
    static void truncateDuringSnapshot(String dir) throws Exception {
        MetadataFiles busy = new MetadataFiles(new File(dir, "busy"));
        busy.log(FIRST + 1);
        FutureTask<Void> truncation = new FutureTask<>(() -> {
            busy.assertTruncates(FIRST + 1, FIRST + 1);
            return null;
        });
        Thread truncating = new Thread(truncation);
        busy.database.append(write(FIRST + 2));
        busy.database.commit();
        // A snapshot begins by copying the sessions.
        ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>() {
            @Override
            public int size() {
                if (truncating.getState() == Thread.State.NEW) {
                    busy.apply(FIRST + 2);
                    truncating.start();
                    while (truncating.isAlive() && truncating.getState() != Thread.State.BLOCKED) {
                        Thread.yield();
                    }
                }
                return 0;
            }
        };
        busy.files.save(busy.database.getDataTree(), sessions, false);
        busy.require(truncating.getState() != Thread.State.NEW, "it did not read the sessions");
        truncation.get();
    }

    /** A whole snapshot is taken while a write is in the tree, but its zxid is not. */
    static void truncateHalfAppliedWrite(String dir) throws Exception {
        MetadataFiles half = new MetadataFiles(new File(dir, "half"));
        half.log(FIRST + 1);
        FutureTask<MetadataFiles> snapshot = new FutureTask<>(() -> half.snapshot(false));
        Thread saving = new Thread(snapshot);
        long applying = Thread.currentThread().getId();
        half.database.getChildren("/", null, event -> {
            saving.start();
            for (ThreadInfo it; (it = ManagementFactory.getThreadMXBean().getThreadInfo(saving.getId())) != null; ) {
                if (it.getLockOwnerId() == applying) {
                    break;
                }
                Thread.yield();
            }
        });
        half.log(FIRST + 2);
        half.require(saving.getState() != Thread.State.NEW, "it did not call the watcher");
        snapshot.get().assertTruncates(FIRST + 1, FIRST + 1);
    }

    MetadataFiles apply(long zxid) {
        Request write = write(zxid);
        database.processTxn(write.getHdr(), write.getTxn(), null);
        return this;
    }

    /** Writes one log. */
    MetadataFiles log(long... zxids) throws IOException {
        for (long zxid : zxids) {
            apply(zxid).database.append(write(zxid));
        }
        database.commit();
        database.rollLog();
        return this;
    }

    MetadataFiles snapshot(boolean sync) throws IOException {
        files.save(database.getDataTree(), database.getSessionWithTimeOuts(), sync);
        return this;
    }

    static Request write(long zxid) {
        TxnHeader header = new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.create);
        CreateTxn create = new CreateTxn("/" + zxid, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
        return new Request(1, 1, ZooDefs.OpCode.create, header, create, zxid);
    }

    void assertTruncates(long zxid, long... left) throws IOException {
        require(database.truncateLog(zxid), "it gave up");
        assertHolds(left);
        new MetadataFiles(dir).assertHolds(left);
    }

    void assertHolds(long... zxids) {
        TreeSet<String> names = new TreeSet<>(database.getNode("/").getChildren());
        names.remove("zookeeper");
        require(names.toString().equals(Arrays.toString(zxids)), "it holds " + names);
    }

    void assertRefuses(long zxid) {
        try {
            database.truncateLog(zxid);
            require(false, "it went on with another tree than its leader's");
        } catch (IOException refusal) {
            require(refusal.getMessage().contains("cannot go back"), refusal.toString());
        }
    }

    void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(dir.getName() + ": " + otherwise);
        }
    }
}
