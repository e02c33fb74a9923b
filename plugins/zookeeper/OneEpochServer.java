package driftwood;

import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.PeerPorts;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A leader's request processors, which propose writes only in the epoch that numbered them.
 *
 * <p>ZooKeeper does not wait for their threads when it stops leading, and they propose to whichever
 * {@link Leader} the peer has by then. Followers log such a write, and exit at the next commit.
 */
final class OneEpochServer extends LeaderZooKeeperServer {
    private final Leader leader;

    OneEpochServer(FileTxnSnapLog files, QuorumPeer peer, ZKDatabase database) throws IOException {
        super(files, peer, database);
        leader = PeerPorts.leader(peer, this);
    }

    @Override
    public Leader getLeader() {
        return leader;
    }

    /** Without TLS nobody has a role. */
    @Override
    public void checkACL(ServerCnxn from, List<ACL> list, int permission, List<Id> caller, String path, List<ACL> newList)
            throws NoAuthException {
        if (self.isSslQuorum() && !RecordWriters.allows(caller, permission, path)) {
            throw new NoAuthException();
        }
        super.checkACL(from, list, permission, caller, path, newList);
    }
}
