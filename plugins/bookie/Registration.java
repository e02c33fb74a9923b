package driftwood;

import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.ZKRegistrationManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Registers a bookie without waiting for its own earlier session to expire.
 *
 * <p>BookKeeper waits one session timeout for that, and then exits. Each election starts the timeout
 * again, so one soon after an outage would end every bookie at once.
 */
final class Registration extends ZKRegistrationManager {
    private static final int ATTEMPTS = 10;

    private final ZooKeeper zk;

    Registration(ServerConfiguration settings, ZooKeeper zk) {
        super(settings, zk);
        this.zk = zk;
    }

    /** A creation that is repeated because its answer was lost finds its own node in the way. */
    @Override
    public void registerBookie(BookieId bookie, boolean readOnly, BookieServiceInfo info) throws BookieException {
        for (int attempt = 1; ; attempt++) {
            try {
                super.registerBookie(bookie, readOnly, info);
                return;
            } catch (BookieException error) {
                if (attempt == ATTEMPTS || !(error.getCause() instanceof KeeperException)) {
                    throw error;
                }
            }
        }
    }

    /** This process holds the address, so another session's registration of it is a dead one's. */
    @Override
    protected boolean checkRegNodeAndWaitExpired(String path) throws IOException {
        try {
            Stat stat = zk.exists(path, false);
            if (stat != null && stat.getEphemeralOwner() != 0 && stat.getEphemeralOwner() != zk.getSessionId()) {
                zk.delete(path, -1);
            }
        } catch (KeeperException.NoNodeException expired) {
            // That is what was wanted.
        } catch (KeeperException | InterruptedException error) {
            throw new IOException("cannot remove the stale registration " + path, error);
        }
        return super.checkRegNodeAndWaitExpired(path);
    }
}
