package driftwood;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.EntryLocation;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.ReadCache;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Keeps a bad copy of an entry from taking the place of the good one that repair has written.
 *
 * <p>BookKeeper takes all copies of an entry to be the same. Its read cache would go on serving the
 * bad one, and compaction would move that to a new file and point the index at it.
 */
final class CheckedStorage extends SingleDirectoryDbLedgerStorage {
    /** See {@code crates/bookkeeper/src/proto/entry.rs}. */
    static final int FIELDS_BYTES = 32;
    static final int HEADER_BYTES = FIELDS_BYTES + Integer.BYTES;
    private static final long NOT_INDEXED = 0;

    private final EntryLogger logs;
    /** From ledger and entry to location, each a big-endian i64. A location's upper half is its log. */
    private final RocksDB locations;
    /** Held during a pass over {@code locations}, and guards {@code isShutDown}. */
    private final Object passLock = new Object();
    private boolean isShutDown;

    CheckedStorage(ServerConfiguration settings, LedgerManager ledgers, LedgerDirsManager dirs,
            LedgerDirsManager indexDirs, CheckedLogs logs, StatsLogger stats, ByteBufAllocator allocator,
            long writeCacheBytes, long readCacheBytes, int readAheadEntries, long readAheadBytes)
            throws IOException {
        super(settings, ledgers, dirs, indexDirs, logs, stats, allocator,
                writeCacheBytes, readCacheBytes, readAheadEntries, readAheadBytes);
        this.logs = logs;
        logs.setIndex(this::entriesIn);
        try {
            locations = (RocksDB) field(field(getEntryLocationIndex(), "locationsDb"), "db");
            var cache = SingleDirectoryDbLedgerStorage.class.getDeclaredField("readCache");
            cache.setAccessible(true);
            ((ReadCache) cache.get(this)).close();
            cache.set(this, new ReadCache(allocator, readCacheBytes) {
                @Override
                public void put(long ledger, long entry, ByteBuf bytes) {
                    if (isSound(bytes)) {
                        super.put(ledger, entry, bytes);
                    }
                }
            });
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("this is not the BookKeeper that Driftwood was built for", error);
        }
    }

    /**
     * The compacted log is deleted once this returns, and kept if it throws. So an error in reading is
     * passed on, and never taken to mean that a copy is bad.
     */
    @Override
    public void updateEntriesLocations(Iterable<EntryLocation> moves) throws IOException {
        List<EntryLocation> good = new ArrayList<>(), bad = new ArrayList<>();
        for (EntryLocation move : moves) {
            (isSoundAt(move) ? good : bad).add(move);
        }
        super.updateEntriesLocations(good);
        for (EntryLocation move : bad) {
            // A flush could index a repaired entry between the question and the update.
            flushMutex.lock();
            try {
                super.updateEntriesLocations(List.of(bestCopy(move)));
            } finally {
                flushMutex.unlock();
            }
        }
    }

    /**
     * A sound copy in the index is written again, since it may be in the log that is about to be deleted.
     * If there is none the bad one stays, so that the entry reads as damaged as before.
     */
    private EntryLocation bestCopy(EntryLocation bad) throws IOException {
        long indexed = getEntryLocationIndex().getLocation(bad.ledger, bad.entry);
        if (indexed == NOT_INDEXED) {
            return bad;
        }
        ByteBuf entry = logs.readEntry(bad.ledger, bad.entry, indexed);
        try {
            if (!isSound(entry)) {
                return bad;
            }
            EntryLocation copy = new EntryLocation(bad.ledger, bad.entry, logs.addEntry(bad.ledger, entry));
            logs.flush();
            if (!isSoundAt(copy)) {
                throw new IOException("the disk gave back other bytes than it was given");
            }
            return copy;
        } finally {
            entry.release();
        }
    }

    /** BookKeeper frees the index without waiting for its collector, which may be in a pass over it. */
    @Override
    public void shutdown() throws InterruptedException {
        synchronized (passLock) {
            isShutDown = true;
        }
        super.shutdown();
    }

    private List<EntryLocation> entriesIn(long log) throws IOException {
        // A flush that has closed this log may not have indexed its entries yet.
        flushMutex.lock();
        flushMutex.unlock();
        synchronized (passLock) {
            if (isShutDown) {
                throw new IOException("the node is stopping");
            }
            return searchIndex(log);
        }
    }

    /** BookKeeper's own iterator is not used, since it takes an error in reading for the end of the index. */
    private List<EntryLocation> searchIndex(long log) throws IOException {
        List<EntryLocation> entries = new ArrayList<>();
        try (var options = new ReadOptions().setFillCache(false); var rows = locations.newIterator(options)) {
            for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                long location = ByteBuffer.wrap(rows.value()).getLong();
                if (location >> Integer.SIZE == log) {
                    ByteBuffer key = ByteBuffer.wrap(rows.key());
                    long ledger = key.getLong(), entry = key.getLong();
                    if (ledgerExists(ledger)) {
                        entries.add(new EntryLocation(ledger, entry, location));
                    }
                }
            }
            rows.status();
        } catch (RocksDBException error) {
            throw new IOException(error);
        }
        entries.sort(Comparator.comparingLong(EntryLocation::getLocation));
        return entries;
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private boolean isSoundAt(EntryLocation copy) throws IOException {
        ByteBuf entry = logs.readEntry(copy.ledger, copy.entry, copy.location);
        boolean isSound = isSound(entry);
        entry.release();
        return isSound;
    }

    private static boolean isSound(ByteBuf entry) {
        int start = entry.readerIndex(), payloadBytes = entry.readableBytes() - HEADER_BYTES;
        if (payloadBytes < 0) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(entry.nioBuffer(start, FIELDS_BYTES));
        checksum.update(entry.nioBuffer(start + HEADER_BYTES, payloadBytes));
        return (int) checksum.getValue() == entry.getInt(start + FIELDS_BYTES);
    }
}
