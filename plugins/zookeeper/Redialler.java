package driftwood;

import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * Replaces a server's election connections for as long as it is in no quorum.
 *
 * <p>ZooKeeper keeps them for ever. After a partition, votes then wait in connections that TCP retries only
 * once a minute. A new connection begins with the last vote, and has to pass the {@link ClusterCheck}.
 */
final class Redialler extends Thread {
    private static final int SECONDS_WITHOUT_QUORUM = 5;

    private final QuorumPeer peer;

    Redialler(QuorumPeer peer) {
        super("redialler");
        setDaemon(true);
        this.peer = peer;
    }

    @Override
    public void run() {
        try {
            for (int seconds = 0; ; Thread.sleep(1000)) {
                QuorumCnxManager connections = peer.getQuorumCnxManager();
                boolean isWaiting = connections != null && peer.getZabState() != QuorumPeer.ZabState.BROADCAST;
                seconds = isWaiting ? seconds + 1 : 0;
                if (seconds > SECONDS_WITHOUT_QUORUM) {
                    seconds = 1;
                    connections.softHalt();
                    connections.connectAll();
                }
            }
        } catch (InterruptedException shutdown) {
            // The process is ending.
        }
    }
}
