package driftwood;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a write to the log that does not return, says so in {@code envi}, and makes a leader step down.
 *
 * <p>ZooKeeper times only its followers' writes. A leader whose disk hangs commits with their two copies, and
 * stays in office when one of them is lost, though it can then commit nothing.
 *
 * <p>It says the same of syncs that keep taking longer than a follower may. That node stays in office, since it
 * would take part in the election, and could win each one.
 */
final class DiskWatch extends Thread {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    private static final String PROPERTY = "driftwood.hung";
    /** Time is counted in looks, so that a pause of the whole process is not blamed on the disk. */
    private static final int LOOK_EVERY_MS = 1000;
    private static final int LOOKS_UNTIL_HUNG = 5;
    private static final long SLOW_SYNC_NS = 1_000_000_000;
    private static final int SYNCS_UNTIL_SLOW = 3;

    private final QuorumPeer peer;
    private final AtomicInteger writes = new AtomicInteger();
    /** How many looks have found a write under way since the last one ended. */
    private final AtomicInteger looks = new AtomicInteger();
    /** How long the writes since the last sync have taken, and how many syncs in a row have been slow. */
    private final AtomicLong writingNs = new AtomicLong();
    private final AtomicInteger slowSyncs = new AtomicInteger();

    interface Write<T> {
        T run() throws IOException;
    }

    DiskWatch(QuorumPeer peer) {
        super("disk-watch");
        setDaemon(true);
        this.peer = peer;
    }

    <T> T time(Write<T> write) throws IOException {
        long began = System.nanoTime();
        writes.incrementAndGet();
        try {
            return write.run();
        } finally {
            writes.decrementAndGet();
            looks.set(0);
            writingNs.addAndGet(System.nanoTime() - began);
        }
    }

    void handleSynced() {
        boolean wasSlow = writingNs.getAndSet(0) > SLOW_SYNC_NS;
        slowSyncs.updateAndGet(count -> wasSlow ? Math.min(count + 1, SYNCS_UNTIL_SLOW) : 0);
    }

    @Override
    public void run() {
        try {
            for (boolean wasBad = false; ; Thread.sleep(LOOK_EVERY_MS)) {
                boolean isHung = writes.get() > 0 && looks.incrementAndGet() >= LOOKS_UNTIL_HUNG;
                boolean isBad = isHung || slowSyncs.get() == SYNCS_UNTIL_SLOW;
                if (isBad != wasBad) {
                    wasBad = isBad;
                    System.setProperty(PROPERTY, String.valueOf(isBad));
                }
                if (isHung) {
                    stepDown(peer.leader);
                }
            }
        } catch (InterruptedException shutdown) {
            // The process is ending.
        }
    }

    /**
     * Hangs up on the followers, if there are two to elect one another. {@code Leader.shutdown} would wait for the
     * disk first, and so might a line in the log.
     */
    private void stepDown(Leader leader) {
        if (leader == null || leader.getForwardingFollowers().size() < 2) {
            return;
        }
        // Otherwise it tells them that it still leads, and they keep trying to come back.
        peer.setPeerState(QuorumPeer.ServerState.LOOKING);
        for (LearnerHandler follower : leader.getLearners()) {
            try {
                follower.getSocket().close();
            } catch (IOException error) {
                // The connection is over either way.
            }
        }
        LOG.warn("stepping down, since this node's disk hangs");
    }
}
