// The superclass can be extended only from its own package.
package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.Set;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.NIOServerCnxn;
import org.apache.zookeeper.server.NettyServerCnxn;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * A follower that works on only a few requests of bulk sessions at a time, so that others never wait behind many.
 *
 * <p>ZooKeeper has one queue, in which a leader's commit or a seal would wait for a whole fleet's uploads. A session
 * says that it can wait by asking for a long timeout. Its requests keep their order, and their clients bound them.
 */
public final class FairFollower extends FollowerZooKeeperServer {
    /** {@code crates/zookeeper/src/dial.rs} asks for it. */
    private static final int BULK_SESSION_TIMEOUT_MS = 20_000;
    /** Enough for many writes to share one sync of the disk. */
    private static final int BULK_AT_ONCE = 48;

    private final Queue<Request> waiting = new ArrayDeque<>();
    private final Set<Request> admitted = Collections.newSetFromMap(new IdentityHashMap<>());
    /** Whether some thread is handing requests on. It is one at a time, which keeps their order, and holds no lock. */
    private boolean isAdmitting;

    private FairFollower(FileTxnSnapLog files, QuorumPeer peer, ZKDatabase database) throws IOException {
        super(files, peer, database);
    }

    public static Follower of(QuorumPeer peer, FileTxnSnapLog files, ZKDatabase database) throws IOException {
        return new Follower(peer, new FairFollower(files, peer, database));
    }

    @Override
    public void enqueueRequest(Request request) {
        // A ping keeps its session alive, and its client expects it in no particular order.
        if (sessionTimeoutMs(request) != BULK_SESSION_TIMEOUT_MS || request.type == OpCode.ping) {
            super.enqueueRequest(request);
        } else {
            synchronized (waiting) {
                waiting.add(request);
            }
        }
        admit();
    }

    @Override
    public void requestFinished(Request request) {
        super.requestFinished(request);
        synchronized (waiting) {
            admitted.remove(request);
        }
        admit();
    }

    private static int sessionTimeoutMs(Request request) {
        if (request.cnxn instanceof NettyServerCnxn secure) {
            return secure.getSessionTimeout();
        }
        return request.cnxn instanceof NIOServerCnxn plain ? plain.getSessionTimeout() : 0;
    }

    private void admit() {
        for (Request next = next(false); next != null; next = next(true)) {
            super.enqueueRequest(next);
        }
    }

    private Request next(boolean isOurTurn) {
        synchronized (waiting) {
            if (isAdmitting && !isOurTurn) {
                return null;
            }
            if (admitted.size() >= BULK_AT_ONCE && !waiting.isEmpty()) {
                // ZooKeeper drops some requests of sessions that have ended without a word.
                admitted.removeIf(Request::isStale);
            }
            Request next = admitted.size() < BULK_AT_ONCE ? waiting.poll() : null;
            isAdmitting = next != null;
            if (isAdmitting) {
                admitted.add(next);
            }
            return next;
        }
    }
}
