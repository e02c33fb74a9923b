package driftwood;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a journal node's collector from deleting a ledger merely because one server does not list it.
 *
 * <p>The collector's last step is to read the ledger's metadata, and nothing else in our bookies does
 * that. It is told "no such ledger" at once only if the client has recorded the deletion (see
 * {@code crates/bookkeeper/src/zookeeper.rs}). Any other unlisted ledger is an orphan, which goes
 * after a long wait, if two servers of this bookie's own cluster lack it, and a leader with custody has
 * vouched for the metadata since the wait ended. Metadata that was put back lacks all newer ledgers.
 */
final class Tombstones {
    private static final Logger LOG = LoggerFactory.getLogger(Tombstones.class);
    private static final String DELETED = "/deleted-ledgers";
    private static final String VOUCHED = "/vouched";
    private static final long NOT_DUE = Long.MAX_VALUE;
    private static final long BUCKETS = 1024;
    /** An orphan that the collector has not asked about for this long may have been listed meanwhile. */
    private static final long BREAK_NS = TimeUnit.MINUTES.toNanos(1);

    /** {@code dueAtZxid} is the last vouching from before its grace ended. */
    private record Orphan(long sinceNs, long lastAskedNs, long dueAtZxid) {}

    /** In the order in which they were last asked about. */
    private final Map<Long, Orphan> orphans = new LinkedHashMap<>();
    private final ZooKeeper zk;
    private final String root;
    private final long graceNs;
    private final byte[] cluster;

    /** BookKeeper starts only if the cluster that is found now is the one on its disk. */
    Tombstones(ZooKeeper zk, String root, long graceMs) throws KeeperException, InterruptedException {
        this.zk = zk;
        this.root = root;
        graceNs = TimeUnit.MILLISECONDS.toNanos(graceMs);
        cluster = currentCluster();
    }

    LedgerManagerFactory guard(LedgerManagerFactory factory) {
        return override(LedgerManagerFactory.class, factory, "newLedgerManager", none ->
                override(LedgerManager.class, factory.newLedgerManager(), "readLedgerMetadata", id ->
                        CompletableFuture.failedFuture(answer((long) id[0]))));
    }

    private BKException answer(long ledger) {
        try {
            if (mayDelete(ledger)) {
                return new BKException.BKNoSuchLedgerExistsOnMetadataServerException();
            }
        } catch (KeeperException unsure) {
            LOG.debug("ledger {} is kept for now", ledger, unsure);
        } catch (InterruptedException shutdown) {
            Thread.currentThread().interrupt();
        }
        return new BKException.ZKException();
    }

    private synchronized boolean mayDelete(long ledger) throws KeeperException, InterruptedException {
        String path = String.format(Locale.ROOT, "%s/L%010d", root, ledger);
        long now = System.nanoTime();
        for (var oldest = orphans.values().iterator(); oldest.hasNext() && now - oldest.next().lastAskedNs > BREAK_NS; ) {
            oldest.remove();
        }
        Orphan before = orphans.remove(ledger);
        if (zk.exists(path, false) != null || !Arrays.equals(currentCluster(), cluster)) {
            return false;
        }
        if (hasTombstone(ledger)) {
            return true;
        }
        long sinceNs = before == null ? now : before.sinceNs;
        long vouchedZxid = now - sinceNs < graceNs ? NOT_DUE : lastVouched();
        if (before == null || vouchedZxid <= before.dueAtZxid) {
            orphans.put(ledger, new Orphan(sinceNs, now, vouchedZxid));
            return false;
        }
        // A follower answered the read. This is judged by the leader, and fails if that has the ledger.
        zk.multi(List.of(
                Op.create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT),
                Op.delete(path, -1)));
        return true;
    }

    private long lastVouched() throws KeeperException, InterruptedException {
        Stat stat = zk.exists(VOUCHED, false);
        return stat == null ? 0 : stat.getMzxid();
    }

    private boolean hasTombstone(long ledger) throws KeeperException, InterruptedException {
        try {
            LongBuffer ids = ByteBuffer.wrap(zk.getData(DELETED + "/" + ledger % BUCKETS, false, null)).asLongBuffer();
            while (ids.hasRemaining()) {
                if (ids.get() == ledger) {
                    return true;
                }
            }
            return false;
        } catch (KeeperException.NoNodeException none) {
            return false;
        }
    }

    private byte[] currentCluster() throws KeeperException, InterruptedException {
        return zk.getData(root + "/INSTANCEID", false, null);
    }

    /** {@code target}, but with {@code body} in place of its method {@code name}. */
    private static <T> T override(Class<T> type, T target, String name, Function<Object[], Object> body) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, args) -> {
            try {
                return method.getName().equals(name) ? body.apply(args) : method.invoke(target, args);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        }));
    }
}
