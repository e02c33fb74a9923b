package driftwood;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.Checkpointer;
import org.apache.bookkeeper.bookie.LastAddConfirmedUpdateNotification;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.common.util.Watcher;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * Keeps each of a store node's ledgers in a file of its own, and syncs an entry before it answers.
 *
 * <p>BookKeeper's own storage suits small entries that die together. It writes each to a log and then
 * to a file shared by all ledgers, and once more whenever that file is compacted. Here a byte is
 * written once, and its space is free as soon as its ledger is collected.
 *
 * <pre>
 *   at entry id * SLOT_BYTES:   size: i32 | the entry, with the client's checksum
 * </pre>
 *
 * <p>Nobody reads these ledgers before they are closed, so fences, keys and the last confirmed entry
 * are not kept.
 */
public final class FilePerLedger implements LedgerStorage {
    /** The client's largest payload, and a page for the headers. */
    private static final int SLOT_BYTES = (2 << 20) + 4096;
    private static final int SIZE_BYTES = Integer.BYTES;

    /** The ledgers whose files this process has synced, along with their names. */
    private final Set<Long> synced = ConcurrentHashMap.newKeySet();
    private final List<LedgerDeletionListener> listeners = new CopyOnWriteArrayList<>();
    private Path dir;
    private ByteBufAllocator allocator;
    private Thread collector;

    @Override
    public void initialize(ServerConfiguration settings, LedgerManager unused, LedgerDirsManager dirs,
            LedgerDirsManager indexDirs, StatsLogger stats, ByteBufAllocator allocator) throws IOException {
        this.allocator = allocator;
        dir = Files.createDirectories(dirs.getAllLedgerDirs().get(0).toPath().resolve("files"));
        sync(dir.getParent());
        collector = new Thread(new LedgerCollector(settings, dir, this), "ledger-collector");
        collector.setDaemon(true);
    }

    @Override
    public void start() {
        collector.start();
    }

    @Override
    public void shutdown() {
        collector.interrupt();
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException {
        int start = entry.readerIndex(), size = entry.readableBytes();
        long ledger = entry.getLong(start), id = entry.getLong(start + Long.BYTES);
        if (id < 0 || id > Integer.MAX_VALUE || size > SLOT_BYTES - SIZE_BYTES) {
            throw new IOException("entry " + id + " of " + size + " bytes does not fit a slot");
        }
        try (FileChannel file = FileChannel.open(path(ledger), CREATE, WRITE)) {
            file.position(id * SLOT_BYTES);
            writeAll(file, ByteBuffer.allocate(SIZE_BYTES).putInt(0, size));
            for (ByteBuffer part : entry.nioBuffers()) {
                writeAll(file, part);
            }
            file.force(false);
        }
        syncName(ledger);
        return id;
    }

    @Override
    public ByteBuf getEntry(long ledger, long id) throws IOException {
        try (FileChannel file = FileChannel.open(path(ledger), READ)) {
            int size = sizeOf(file, id);
            if (size == 0) {
                throw new Bookie.NoEntryException(ledger, id);
            }
            // Repair takes a copy that it can read for a durable one, and the last process may have
            // died between writing and syncing.
            if (!synced.contains(ledger)) {
                file.force(false);
                syncName(ledger);
            }
            ByteBuf entry = allocator.directBuffer(size, size);
            try {
                long start = id * SLOT_BYTES + SIZE_BYTES;
                while (entry.isWritable()) {
                    if (entry.writeBytes(file, start + entry.writerIndex(), entry.writableBytes()) < 0) {
                        throw new Bookie.NoEntryException(ledger, id);
                    }
                }
                return entry.retain();
            } finally {
                entry.release();
            }
        } catch (NoSuchFileException absent) {
            throw new Bookie.NoLedgerException(ledger);
        }
    }

    @Override
    public boolean entryExists(long ledger, long id) throws IOException {
        try (FileChannel file = FileChannel.open(path(ledger), READ)) {
            return sizeOf(file, id) > 0;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    @Override
    public boolean ledgerExists(long ledger) {
        return Files.exists(path(ledger));
    }

    @Override
    public void deleteLedger(long ledger) throws IOException {
        Files.deleteIfExists(path(ledger));
        synced.remove(ledger);
        listeners.forEach(listener -> listener.ledgerDeleted(ledger));
    }

    @Override
    public void registerLedgerDeletionListener(LedgerDeletionListener listener) {
        listeners.add(listener);
    }

    /** Zero for a slot that was never written, or whose size is damaged. */
    private static int sizeOf(FileChannel file, long id) throws IOException {
        ByteBuffer field = ByteBuffer.allocate(SIZE_BYTES);
        if (id < 0 || id > Integer.MAX_VALUE || file.read(field, id * SLOT_BYTES) < SIZE_BYTES) {
            return 0;
        }
        int size = field.getInt(0);
        return size > 0 && size <= SLOT_BYTES - SIZE_BYTES ? size : 0;
    }

    private static void writeAll(FileChannel file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }

    private void syncName(long ledger) throws IOException {
        if (!synced.contains(ledger)) {
            sync(dir);
            synced.add(ledger);
        }
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private Path path(long ledger) {
        return dir.resolve(Long.toString(ledger));
    }

    // Every entry is synced as it is added, so there is nothing to flush or to remember.

    @Override public void flush() {}
    @Override public void checkpoint(CheckpointSource.Checkpoint checkpoint) {}
    @Override public void setCheckpointSource(CheckpointSource source) {}
    @Override public void setCheckpointer(Checkpointer checkpointer) {}
    @Override public void setStateManager(StateManager manager) {}
    @Override public void setMasterKey(long ledger, byte[] key) {}
    @Override public byte[] readMasterKey(long ledger) { return new byte[0]; }
    @Override public boolean isFenced(long ledger) { return false; }
    @Override public boolean hasLimboState(long ledger) { return false; }
    @Override public EnumSet<StorageState> getStorageStateFlags() { return EnumSet.noneOf(StorageState.class); }

    // The rest serves open ledgers and BookKeeper's own recovery, and is refused.

    @Override public boolean setFenced(long ledger) throws IOException { throw refusal(); }
    @Override public void setLimboState(long ledger) throws IOException { throw refusal(); }
    @Override public void clearLimboState(long ledger) throws IOException { throw refusal(); }
    @Override public long getLastAddConfirmed(long ledger) throws IOException { throw refusal(); }
    @Override public void setExplicitLac(long ledger, ByteBuf lac) throws IOException { throw refusal(); }
    @Override public ByteBuf getExplicitLac(long ledger) throws IOException { throw refusal(); }
    @Override public void setStorageStateFlag(StorageState flag) throws IOException { throw refusal(); }
    @Override public void clearStorageStateFlag(StorageState flag) throws IOException { throw refusal(); }

    @Override
    public PrimitiveIterator.OfLong getListOfEntriesOfLedger(long ledger) throws IOException {
        throw refusal();
    }

    @Override
    public boolean waitForLastAddConfirmedUpdate(long ledger, long previous,
            Watcher<LastAddConfirmedUpdateNotification> watcher) throws IOException {
        throw refusal();
    }

    @Override
    public void cancelWaitForLastAddConfirmedUpdate(long ledger,
            Watcher<LastAddConfirmedUpdateNotification> watcher) throws IOException {
        throw refusal();
    }

    private static IOException refusal() {
        return new IOException("a store node keeps only ledgers that are written in one go");
    }
}
