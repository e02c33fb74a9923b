package driftwood;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
 * written once, and its space is free as soon as the node's collector deletes the file. The page
 * cache is bypassed, since filling it cost more than all the rest.
 *
 * <pre>
 *   at entry id * SLOT_BYTES:   size: i32 | the entry, with the client's checksum | zeros to the end of a block
 * </pre>
 *
 * <p>Nobody reads these ledgers before they are closed, so fences, keys and the last confirmed entry
 * are not kept.
 *
 * <p>Ledger 0 never exists. A read of it gives an I/O error while the disk fails its {@link DiskTest}.
 */
public final class FilePerLedger implements LedgerStorage {
    static final int BLOCK_BYTES = 4096;
    /** The client's largest payload, and a block for the headers. */
    private static final int SLOT_BYTES = (2 << 20) + BLOCK_BYTES;
    private static final int SIZE_BYTES = Integer.BYTES;
    private static final long DISK_TEST_LEDGER = 0;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    private static final ThreadLocal<ByteBuffer> STAGING =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(SLOT_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

    /** The ledgers that have been used since the last checkpoint, and whether each is known to be synced. */
    private final Map<Long, Boolean> recent = new ConcurrentHashMap<>();
    private final List<LedgerDeletionListener> listeners = new CopyOnWriteArrayList<>();
    private final Set<OpenOption> forReading = new HashSet<>(Set.of(READ));
    private final Set<OpenOption> forWriting = new HashSet<>(Set.of(CREATE, WRITE));
    private Path dir;
    private FileStore disk;
    private long reserveBytes;
    private ByteBufAllocator allocator;
    private DiskTest diskTest;

    @Override
    public void initialize(ServerConfiguration settings, LedgerManager unused, LedgerDirsManager dirs,
            LedgerDirsManager indexDirs, StatsLogger stats, ByteBufAllocator allocator) throws IOException {
        this.allocator = allocator;
        reserveBytes = settings.getLong("driftwoodReserveBytes");
        dir = Files.createDirectories(dirs.getAllLedgerDirs().get(0).toPath().resolve("files"));
        disk = Files.getFileStore(dir);
        sync(dir.getParent());
        if (settings.getBoolean("driftwoodDirectIo", true) && allowsDirectIo()) {
            forReading.add(ExtendedOpenOption.DIRECT);
            forWriting.add(ExtendedOpenOption.DIRECT);
        }
        diskTest = new DiskTest(dir.resolve("disk-test"), disk, forWriting);
    }

    @Override
    public void start() {
        diskTest.start();
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException {
        int start = entry.readerIndex(), size = entry.readableBytes();
        long ledger = entry.getLong(start), id = entry.getLong(start + Long.BYTES);
        recent.putIfAbsent(ledger, false);
        if (id < 0 || id > Integer.MAX_VALUE || size > SLOT_BYTES - SIZE_BYTES) {
            throw new IOException("entry " + id + " of " + size + " bytes does not fit a slot");
        }
        if (disk.getUsableSpace() < reserveBytes) {
            throw new IOException("the disk is full");
        }
        ByteBuffer slot = STAGING.get().clear().putInt(size);
        entry.getBytes(start, slot.limit(SIZE_BYTES + size));
        slot.limit(wholeBlocks(slot.position())).put(ZEROS, 0, slot.remaining()).flip();
        try (Closeable watched = diskTest.watch(); FileChannel file = FileChannel.open(path(ledger), forWriting)) {
            // An earlier file of this ledger may have been synced, and deleted since.
            boolean isNew = file.size() == 0;
            while (slot.hasRemaining()) {
                file.write(slot, id * SLOT_BYTES + slot.position());
            }
            file.force(false);
            if (isNew || !isSynced(ledger)) {
                syncName(ledger);
            }
        }
        return id;
    }

    @Override
    public ByteBuf getEntry(long ledger, long id) throws IOException {
        if (ledger == DISK_TEST_LEDGER) {
            diskTest.check();
            throw new Bookie.NoLedgerException(ledger);
        }
        recent.putIfAbsent(ledger, false);
        try (Closeable watched = diskTest.watch(); FileChannel file = FileChannel.open(path(ledger), forReading)) {
            ByteBuf entry = read(file, ledger, id);
            try {
                // Repair takes a copy that it can read for a durable one, and the last process may
                // have died between writing and syncing.
                if (!isSynced(ledger)) {
                    file.force(false);
                    syncName(ledger);
                }
                return entry.retain();
            } finally {
                entry.release();
            }
        } catch (NoSuchFileException absent) {
            throw new Bookie.NoLedgerException(ledger);
        }
    }

    /** Reads a whole slot with one request to the disk, into memory that is aligned for that. */
    private ByteBuf read(FileChannel file, long ledger, long id) throws IOException {
        long left = id < 0 || id > Integer.MAX_VALUE ? 0 : file.size() - id * SLOT_BYTES;
        int wanted = (int) Math.max(0, Math.min(left, SLOT_BYTES));
        ByteBuf room = allocator.directBuffer(wholeBlocks(wanted) + BLOCK_BYTES);
        try {
            int skipped = Math.floorMod(-room.memoryAddress(), BLOCK_BYTES);
            ByteBuffer slot = room.nioBuffer(skipped, wholeBlocks(wanted));
            while (slot.position() < wanted && file.read(slot, id * SLOT_BYTES + slot.position()) > 0) {}
            int size = slot.position() < SIZE_BYTES ? 0 : slot.getInt(0);
            // The slot was never written, or its size is damaged.
            if (size <= 0 || size > slot.position() - SIZE_BYTES) {
                throw new Bookie.NoEntryException(ledger, id);
            }
            return room.retainedSlice(skipped + SIZE_BYTES, size);
        } finally {
            room.release();
        }
    }

    /** A "no" is sent to the client as proof, so an I/O error must not give one. The read then reports it. */
    @Override
    public boolean ledgerExists(long ledger) {
        return ledger == DISK_TEST_LEDGER || !Files.notExists(path(ledger));
    }

    /** The bookie caches something for each ledger until it hears that the ledger is deleted. */
    @Override
    public void checkpoint(CheckpointSource.Checkpoint checkpoint) {
        for (long ledger : recent.keySet()) {
            recent.remove(ledger);
            listeners.forEach(listener -> listener.ledgerDeleted(ledger));
        }
    }

    @Override
    public void registerLedgerDeletionListener(LedgerDeletionListener listener) {
        listeners.add(listener);
    }

    private boolean allowsDirectIo() {
        try (FileChannel cookie = FileChannel.open(dir.resolveSibling("VERSION"), READ, ExtendedOpenOption.DIRECT)) {
            return BLOCK_BYTES % disk.getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException refused) {
            return false;
        }
    }

    private static int wholeBlocks(int bytes) {
        return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
    }

    private boolean isSynced(long ledger) {
        return recent.getOrDefault(ledger, false);
    }

    private void syncName(long ledger) throws IOException {
        sync(dir);
        recent.put(ledger, true);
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

    @Override public void shutdown() {}
    @Override public void flush() {}
    @Override public void setCheckpointSource(CheckpointSource source) {}
    @Override public void setCheckpointer(Checkpointer checkpointer) {}
    @Override public void setStateManager(StateManager manager) {}
    @Override public void setMasterKey(long ledger, byte[] key) {}
    @Override public byte[] readMasterKey(long ledger) { return new byte[0]; }
    @Override public boolean isFenced(long ledger) { return false; }
    @Override public boolean hasLimboState(long ledger) { return false; }
    @Override public EnumSet<StorageState> getStorageStateFlags() { return EnumSet.noneOf(StorageState.class); }

    // The rest serves open ledgers and BookKeeper's own recovery and collection, and is refused.

    @Override public boolean entryExists(long ledger, long id) throws IOException { throw refusal(); }
    @Override public void deleteLedger(long ledger) throws IOException { throw refusal(); }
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
