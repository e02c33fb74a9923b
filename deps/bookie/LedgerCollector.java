package driftwood;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of the ledgers that ZooKeeper no longer lists, in the layout that
 * crates/bookkeeper/src/named/index.rs describes.
 *
 * <p>A ledger is listed before its first entry is sent, and is never listed again once it is not. So
 * a file is garbage if it existed before a listing that lacks it.
 */
final class LedgerCollector implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerCollector.class);
    private static final int ID_BUCKETS = 256;
    private static final String IDS = "/named/ids";
    private static final String INSTANCE = "/named/ledgers/INSTANCEID";

    private final ServerConfiguration settings;
    private final Path dir;
    private final LedgerStorage storage;
    private ZooKeeper session;
    /** The cluster that the launcher found this disk to belong to. */
    private final byte[] instance;

    LedgerCollector(ServerConfiguration settings, Path dir, LedgerStorage storage) {
        this.settings = settings;
        this.dir = dir;
        this.storage = storage;
        instance = settings.getString("driftwoodInstance").getBytes();
    }

    @Override
    public void run() {
        while (true) {
            try {
                Thread.sleep(settings.getGcWaitTime());
                collect();
            } catch (InterruptedException shutdown) {
                return;
            } catch (IOException | KeeperException | RuntimeException error) {
                LOG.warn("cannot free the space of deleted objects for now: {}", error.toString());
            }
        }
    }

    private void collect() throws IOException, KeeperException, InterruptedException {
        Map<Long, List<Long>> buckets = ledgersOnDisk();
        if (buckets.isEmpty()) {
            return;
        }
        ZooKeeper zk = session();
        // A write goes through a quorum, so no later read in this session can be older than the files.
        zk.setData(IDS, new byte[0], -1);
        if (!Arrays.equals(zk.getData(INSTANCE, false, null), instance)) {
            throw new IOException("the metadata nodes now belong to another cluster");
        }
        for (Map.Entry<Long, List<Long>> bucket : buckets.entrySet()) {
            Set<String> listed = new HashSet<>(zk.getChildren(IDS + "/" + bucket.getKey(), false));
            for (long ledger : bucket.getValue()) {
                if (!listed.contains("L" + ledger) && !listed.contains("W" + ledger)) {
                    storage.deleteLedger(ledger);
                }
            }
        }
    }

    private Map<Long, List<Long>> ledgersOnDisk() throws IOException {
        Map<Long, List<Long>> buckets = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dir)) {
            for (Path file : files) {
                try {
                    long ledger = Long.parseUnsignedLong(file.getFileName().toString());
                    buckets.computeIfAbsent(Math.floorMod(ledger, (long) ID_BUCKETS), unused -> new ArrayList<>()).add(ledger);
                } catch (NumberFormatException notOurs) {
                    // Whoever put it there can remove it.
                }
            }
        }
        return buckets;
    }

    private ZooKeeper session() throws IOException {
        if (session == null || !session.getState().isAlive()) {
            String servers = URI.create(settings.getMetadataServiceUriUnchecked()).getAuthority();
            session = new ZooKeeper(servers.replace(';', ','), settings.getZkTimeout(), event -> {});
        }
        return session;
    }
}
