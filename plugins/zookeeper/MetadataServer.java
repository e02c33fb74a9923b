package driftwood;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.FairFollower;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.PeerPorts;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A ZooKeeper server that loads only {@link CheckedFiles}, and notes elsewhere what they must hold.
 *
 * <p>A log that has lost its last writes looks like one that never had them. The note tells the
 * launcher which it is, for as long as the machine stays up, so it is never synced.
 *
 * <pre>
 *   driftwood.MetadataServer SETTINGS_FILE [NOTE_FILE]
 *
 *   the note:   a zxid that is synced, as is its epoch: i64 | the highest epoch that may have been accepted: i64
 * </pre>
 */
public final class MetadataServer extends QuorumPeerMain {
    private static final int ZXID_AT = 0;
    private static final int EPOCH_AT = Long.BYTES;

    private final RandomAccessFile note;

    private MetadataServer(RandomAccessFile note) {
        this.note = note;
    }

    public static void main(String[] args) {
        try {
            new MetadataServer(args.length > 1 ? new RandomAccessFile(args[1], "rw") : null)
                    .initializeAndRun(new String[] {args[0]});
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    @Override
    public void runFromConfig(QuorumPeerConfig config) throws IOException, AdminServerException {
        if (config.isSslQuorum()) {
            System.setProperty("zookeeper.authProvider.x509", RecordWriters.class.getName());
        }
        super.runFromConfig(config);
    }

    @Override
    protected QuorumPeer getQuorumPeer() throws SaslException {
        return new QuorumPeer() {
            private NotedFiles files;

            @Override
            public void initialize() throws SaslException {
                super.initialize();
                new ClusterCheck().install(this);
                new Redialler(this).start();
            }

            @Override
            public void setTxnFactory(FileTxnSnapLog plain) {
                try {
                    files = new NotedFiles(plain.getSnapDir().getParentFile(), this);
                    super.setTxnFactory(files);
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            }

            @Override
            public void setZKDatabase(ZKDatabase plain) {
                ZKDatabase database = files.newDatabase();
                super.setZKDatabase(database);
                files.saveOnly(database);
            }

            @Override
            public void setAcceptedEpoch(long epoch) throws IOException {
                note(EPOCH_AT, epoch);
                super.setAcceptedEpoch(epoch);
            }

            @Override
            public void setCurrentEpoch(long epoch) throws IOException {
                super.setCurrentEpoch(epoch);
                files.noteDeferred();
            }

            @Override
            public QuorumCnxManager createCnxnManager() {
                return PeerPorts.forElections(this);
            }

            @Override
            protected Follower makeFollower(FileTxnSnapLog files) throws IOException {
                return FairFollower.of(this, files, getZkDb());
            }

            @Override
            protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
                return new OneEpochServer(files, this, getZkDb()).getLeader();
            }
        };
    }

    /** It does not use a channel, which an interrupt of the calling thread would close for good. */
    private synchronized void note(int at, long value) throws IOException {
        if (note != null) {
            note.seek(at);
            note.write(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
        }
    }

    private final class NotedFiles extends CheckedFiles {
        /** The last zxid that was appended since the last sync, or 0. */
        private volatile long unsynced;
        /** A zxid that is synced, but whose epoch is not yet the current one, or 0. */
        private long deferred;

        private final QuorumPeer peer;
        private final DiskWatch disk;

        NotedFiles(File dir, QuorumPeer peer) throws IOException {
            super(dir);
            this.peer = peer;
            disk = new DiskWatch(peer);
            disk.start();
        }

        /** A follower that catches up stores the writes first and their epoch last, and acknowledges them after both. */
        private synchronized void noteSynced(long zxid) throws IOException {
            deferred = ZxidUtils.getEpochFromZxid(zxid) > peer.getCurrentEpoch() ? zxid : 0;
            if (deferred == 0) {
                note(ZXID_AT, zxid);
            }
        }

        synchronized void noteDeferred() throws IOException {
            if (deferred != 0) {
                noteSynced(deferred);
            }
        }

        /** The launcher has checked the files, but ZooKeeper loads them again after a truncation. */
        @Override
        public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
            try {
                return super.restore(tree, sessions, listener);
            } catch (IOException damage) {
                System.err.println("error: this node's disk is damaged: " + damage.getMessage());
                System.err.println("  help: start the node again, and the other two refill it");
                Runtime.getRuntime().halt(DAMAGED);
                throw damage;
            }
        }

        @Override
        public boolean append(Request request) throws IOException {
            boolean isLogged = disk.time(() -> super.append(request));
            if (isLogged) {
                unsynced = request.getHdr().getZxid();
            }
            return isLogged;
        }

        @Override
        public void commit() throws IOException {
            long zxid = unsynced;
            disk.time(() -> {
                super.commit();
                return null;
            });
            if (zxid != 0) {
                disk.handleSynced();
                unsynced = 0;
                noteSynced(zxid);
            }
        }

        @Override
        public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) throws IOException {
            long zxid = tree.lastProcessedZxid;
            File snapshot = super.save(tree, sessions, sync);
            if (sync && snapshot != null) {
                noteSynced(zxid);
            }
            // One that is taken during an election may hold writes that will be dropped, and must displace none.
            if (snapshot != null && peer.getZabState() == QuorumPeer.ZabState.BROADCAST) {
                purge();
            }
            return snapshot;
        }

        @Override
        public boolean truncateLog(long zxid) {
            unsynced = 0;
            try {
                noteSynced(isWrite(zxid) ? zxid : 0);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            return super.truncateLog(zxid);
        }
    }
}
