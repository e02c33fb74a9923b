package driftwood;

import io.netty.buffer.ByteBuf;
import java.io.File;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.AbstractLogCompactor.Throttler;
import org.apache.bookkeeper.bookie.EntryLocation;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the damage in an entry log from costing the log's other entries.
 *
 * <p>BookKeeper walks a log from one size to the next, and deletes it with whatever that walk has missed.
 * Here a log is walked only if all of it is sound. What any other log holds is asked of the index, and
 * such a log is deleted only once the index has no entry of a live ledger in it.
 */
final class CheckedLogs implements EntryLogger {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedLogs.class);

    interface Index {
        /** The entries of live ledgers that are read from this log. It takes a pass over the whole index. */
        List<EntryLocation> entriesIn(long log) throws IOException;
    }

    private final EntryLogger logs;
    private final File dir;
    /** It need not be stored: after a start, BookKeeper asks for a log's metadata before it deletes the log. */
    private final Set<Long> damaged = ConcurrentHashMap.newKeySet();
    private Index index;

    CheckedLogs(EntryLogger logs, File dir) {
        this.logs = logs;
        this.dir = dir;
    }

    /** The storage that has the index is made after its logs. */
    void setIndex(Index index) {
        this.index = index;
    }

    /** The throttle is not used, since every log is read, and so this has to keep up with the writers. */
    @Override
    public EntryLogMetadata getEntryLogMetadata(long log, Throttler unused) throws IOException {
        try {
            return EntryLogFile.verify(log, file(log));
        } catch (IOException error) {
            noteDamage(log, error);
        }
        var ledgers = new EntryLogMetadata(log) {
            void setTotalSize(long bytes) {
                totalSize = Math.max(totalSize, bytes);
            }
        };
        for (EntryLocation entry : index.entriesIn(log)) {
            long bytes = EntryLogFile.SIZE_BYTES;
            try {
                bytes += sizeOf(entry);
            } catch (IOException unreadable) {
                // Its ledger still counts. Sizes only decide when the log is compacted.
            }
            ledgers.addLedgerSize(entry.ledger, bytes);
        }
        ledgers.setTotalSize(file(log).length());
        return ledgers;
    }

    @Override
    public void scanEntryLog(long log, EntryLogScanner scanner) throws IOException {
        if (isSound(log)) {
            logs.scanEntryLog(log, scanner);
            return;
        }
        List<EntryLocation> entries = index.entriesIn(log);
        // An unreadable entry keeps the log until repair replaces it or its ledger is deleted. That is
        // found out first, or each attempt would fill the disk with more copies of the others.
        for (EntryLocation entry : entries) {
            sizeOf(entry);
        }
        for (EntryLocation entry : entries) {
            ByteBuf bytes = logs.readEntry(entry.ledger, entry.entry, entry.location);
            try {
                scanner.process(entry.ledger, (entry.location & 0xffff_ffffL) - EntryLogFile.SIZE_BYTES, bytes);
            } finally {
                bytes.release();
            }
        }
    }

    /** The index is asked again, since the moves that a failed compaction left are indexed by the next one. */
    @Override
    public boolean removeEntryLog(long log) {
        try {
            if (damaged.contains(log) && !index.entriesIn(log).isEmpty()) {
                return false;
            }
        } catch (IOException error) {
            LOG.warn("{} is kept, since the index cannot be read: {}", file(log), error.toString());
            return false;
        }
        boolean isRemoved = logs.removeEntryLog(log);
        if (isRemoved) {
            damaged.remove(log);
        }
        return isRemoved;
    }

    private boolean isSound(long log) {
        try {
            EntryLogFile.verify(log, file(log));
        } catch (IOException error) {
            noteDamage(log, error);
        }
        return !damaged.contains(log);
    }

    private void noteDamage(long log, IOException error) {
        if (damaged.add(log)) {
            LOG.warn("the entries of {} will be found through the index: {}", file(log), error.toString());
        }
    }

    private int sizeOf(EntryLocation entry) throws IOException {
        ByteBuf bytes = logs.readEntry(entry.ledger, entry.entry, entry.location);
        int size = bytes.readableBytes();
        bytes.release();
        return size;
    }

    private File file(long log) {
        return new File(dir, Long.toHexString(log) + LOG_FILE_SUFFIX);
    }

    // The rest is passed on.

    @Override public long addEntry(long ledger, ByteBuf entry) throws IOException { return logs.addEntry(ledger, entry); }
    @Override public ByteBuf readEntry(long location) throws IOException { return logs.readEntry(location); }
    @Override public void flush() throws IOException { logs.flush(); }
    @Override public void close() throws IOException { logs.close(); }
    @Override public boolean logExists(long log) { return logs.logExists(log); }
    @Override public Collection<Long> getFlushedLogIds() { return logs.getFlushedLogIds(); }
    @Override public Collection<CompactionEntryLog> incompleteCompactionLogs() { return logs.incompleteCompactionLogs(); }
    @Override public CompactionEntryLog newCompactionLog(long log) throws IOException { return logs.newCompactionLog(log); }

    @Override
    public ByteBuf readEntry(long ledger, long entry, long location) throws IOException {
        return logs.readEntry(ledger, entry, location);
    }
}
