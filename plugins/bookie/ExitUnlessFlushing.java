package driftwood;

import java.io.File;
import java.io.IOException;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * A journal node's storage, which ends the process if its disk refuses the entries.
 *
 * <p>BookKeeper would log that, and go on acknowledging entries that it cannot serve. Its
 * copies are believed for as long as its process lives, so ending that is what has them checked.
 */
public final class ExitUnlessFlushing extends DbLedgerStorage {
    /** With less room than this the bookie is read-only, which is reported, and it still serves. */
    private static final long FULL_BYTES = 128 << 20;

    @Override
    protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(ServerConfiguration settings,
            LedgerManager ledgers, LedgerDirsManager dirs, LedgerDirsManager indexDirs, EntryLogger logs,
            StatsLogger stats, long writeCacheBytes, long readCacheBytes, int readAheadEntries, long readAheadBytes)
            throws IOException {
        if (logs instanceof DefaultEntryLogger files) {
            BoundedReads.install(files);
        }
        var checked = new CheckedLogs(logs, dirs.getAllLedgerDirs().get(0));
        return new CheckedStorage(settings, ledgers, dirs, indexDirs, checked, stats, allocator,
                writeCacheBytes, readCacheBytes, readAheadEntries, readAheadBytes);
    }

    @Override
    public void checkpoint(CheckpointSource.Checkpoint checkpoint) throws IOException {
        try {
            super.checkpoint(checkpoint);
        } catch (IOException error) {
            if (new File(".").getUsableSpace() >= FULL_BYTES) {
                System.err.println("error: this node cannot write entries to its disk: " + error);
                System.err.println("  help: start it again, with an empty disk if this one is failing");
                Runtime.getRuntime().halt(1);
            }
            throw error;
        }
    }
}
