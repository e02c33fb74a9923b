package driftwood;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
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

/**
 * Keeps a bad copy of an entry from taking the place of the good one that repair has written.
 *
 * <p>BookKeeper takes all copies of an entry to be the same. Its read cache would go on serving the
 * bad one, and compaction would move that to a new file and point the index at it.
 */
final class CheckedStorage extends SingleDirectoryDbLedgerStorage {
    /** See {@code crates/bookkeeper/src/proto/entry.rs}. */
    private static final int FIELDS_BYTES = 32;
    private static final int HEADER_BYTES = FIELDS_BYTES + Integer.BYTES;

    private final EntryLogger logs;

    CheckedStorage(ServerConfiguration settings, LedgerManager ledgers, LedgerDirsManager dirs,
            LedgerDirsManager indexDirs, EntryLogger logs, StatsLogger stats, ByteBufAllocator allocator,
            long writeCacheBytes, long readCacheBytes, int readAheadEntries, long readAheadBytes)
            throws IOException {
        super(settings, ledgers, dirs, indexDirs, logs, stats, allocator,
                writeCacheBytes, readCacheBytes, readAheadEntries, readAheadBytes);
        this.logs = logs;
        try {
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

    /** A bad copy is still moved if there is no better one, so that it reads as damaged as before. */
    @Override
    public void updateEntriesLocations(Iterable<EntryLocation> moves) throws IOException {
        List<EntryLocation> good = new ArrayList<>(), bad = new ArrayList<>();
        moves.forEach(move -> (isSoundAt(move, move.location) ? good : bad).add(move));
        super.updateEntriesLocations(good);
        if (bad.isEmpty()) {
            return;
        }
        // A flush could index a repaired entry between the question and the update.
        flushMutex.lock();
        try {
            for (EntryLocation move : bad) {
                if (!isSoundAt(move, getEntryLocationIndex().getLocation(move.ledger, move.entry))) {
                    super.updateEntriesLocations(List.of(move));
                }
            }
        } finally {
            flushMutex.unlock();
        }
    }

    private boolean isSoundAt(EntryLocation id, long location) {
        try {
            ByteBuf entry = logs.readEntry(id.ledger, id.entry, location);
            boolean isSound = isSound(entry);
            entry.release();
            return isSound;
        } catch (IOException unreadable) {
            return false;
        }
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
