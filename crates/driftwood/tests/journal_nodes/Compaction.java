import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.EntryLogCompactor;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * Runs BookKeeper's compactor on a journal node's storage while its disk fails, in the directory given.
 *
 * <p>For each fault it prints whether the log was removed, and how entry 0 reads once the fault is over.
 */
public final class Compaction {
    private static final long LEDGER = 1;
    private static final long LOG_PER_ENTRY = 1;

    private final Path dir;
    private final SingleDirectoryDbLedgerStorage storage;
    private final EntryLogger logs;
    private final EntryLogCompactor compactor;
    /** The logs that no entry can be read from. */
    private LongPredicate unreadable = log -> false;
    /** How many of the next entries are written wrongly. */
    private int badWrites;

    /** The storage has threads that would keep the process alive. */
    public static void main(String[] args) {
        try {
            switch (args[1]) {
                case "errors" -> playErrors(Path.of(args[0]));
                case "size" -> playDamagedSize(Path.of(args[0]));
                default -> throw new IllegalArgumentException(args[1]);
            }
        } catch (Throwable error) {
            error.printStackTrace(System.out);
        }
        System.exit(0);
    }

    private static void playErrors(Path dir) throws Exception {
        Compaction node = new Compaction(dir, LOG_PER_ENTRY);
        long only = node.store(sound());
        node.unreadable = log -> log != only;
        node.compact("the moved copy is unreadable", only);
        node.compact("then nothing fails", only);

        node = new Compaction(dir, LOG_PER_ENTRY);
        long old = node.store(damaged()), repaired = node.store(sound());
        node.unreadable = log -> log == repaired;
        node.compact("the repaired copy is unreadable", old);
        node.compact("then nothing fails", old);

        node = new Compaction(dir, LOG_PER_ENTRY);
        long log = node.store(sound());
        node.badWrites = Integer.MAX_VALUE;
        node.compact("every write is bad", log);
        node.badWrites = 1;
        node.compact("then one write is bad", log);

        node = new Compaction(dir, LOG_PER_ENTRY);
        node.compact("the only copy is damaged", node.store(damaged()));
    }

    private static void playDamagedSize(Path dir) throws Exception {
        Compaction node = new Compaction(dir, 1 << 20);
        node.storage.addEntry(sound().setLong(0, LEDGER - 1));
        long log = node.store(sound());
        // This does not fit, and so closes the log.
        node.storage.addEntry(Unpooled.buffer().writeLong(LEDGER + 1).writeZero(1 << 20));
        node.storage.flush();
        long earlier = node.storage.getEntryLocationIndex().getLocation(LEDGER - 1, 0);
        try (var file = new RandomAccessFile(node.dir.resolve("current/" + log + ".log").toFile(), "rw")) {
            file.seek((int) earlier - Integer.BYTES);
            file.writeInt(sound().readableBytes() ^ 1 << 16);
        }
        node.compact("an earlier entry's size is damaged", log);
    }

    private Compaction(Path parent, long logBytes) throws Exception {
        dir = Files.createTempDirectory(parent, "node");
        Files.createDirectory(dir.resolve("current"));
        ServerConfiguration settings = new ServerConfiguration();
        settings.setLedgerDirNames(new String[] {dir.toString()});
        settings.setAllowLoopback(true).setAdvertisedAddress("127.0.0.1");
        settings.setEntryLogSizeLimit(logBytes);
        settings.setEntryLogFilePreAllocationEnabled(false);
        var dirs = new LedgerDirsManager(settings, settings.getLedgerDirs(), new DiskChecker(0.9999f, 0.9999f));
        logs = failing(new DefaultEntryLogger(
                settings, dirs, null, NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT));
        var constructor = Class.forName("driftwood.CheckedStorage").getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        storage = (SingleDirectoryDbLedgerStorage) constructor.newInstance(settings, null, dirs, dirs, logs,
                NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT, 1L << 23, 1L << 20, 0, 0L);
        compactor = new EntryLogCompactor(settings, logs, storage, logs::removeEntryLog);
    }

    private EntryLogger failing(EntryLogger real) {
        InvocationHandler handler = (proxy, method, args) -> {
            if (method.getName().equals("readEntry") && unreadable.test((long) args[args.length - 1] >> 32)) {
                throw new IOException("Input/output error");
            }
            if (method.getName().equals("addEntry") && badWrites > 0) {
                badWrites--;
                args[1] = damaged();
            }
            try {
                return method.invoke(real, args);
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
        };
        Class<?>[] interfaces = {EntryLogger.class};
        return (EntryLogger) Proxy.newProxyInstance(EntryLogger.class.getClassLoader(), interfaces, handler);
    }

    /** Returns the log that the entry has gone to. */
    private long store(ByteBuf entry) throws Exception {
        storage.addEntry(entry);
        storage.flush();
        return location() >> 32;
    }

    private void compact(String fault, long log) throws IOException {
        if (logs.logExists(log)) {
            compactor.compact(logs.getEntryLogMetadata(log));
        }
        unreadable = any -> false;
        badWrites = 0;
        System.out.println(fault + ": " + (logs.logExists(log) ? "kept, " : "removed, ") + read());
    }

    /** It goes past the caches, and past the buffer that can outlive a log. */
    private String read() {
        try {
            if (!logs.logExists(location() >> 32)) {
                return "lost";
            }
            return logs.readEntry(LEDGER, 0, location()).equals(sound()) ? "sound" : "damaged";
        } catch (IOException error) {
            return "lost";
        }
    }

    private long location() throws IOException {
        return storage.getEntryLocationIndex().getLocation(LEDGER, 0);
    }

    private static ByteBuf sound() {
        byte[] payload = {1, 2, 3};
        ByteBuf entry = Unpooled.buffer().writeLong(LEDGER).writeLong(0).writeLong(-1).writeLong(payload.length);
        CRC32C checksum = new CRC32C();
        checksum.update(entry.nioBuffer());
        checksum.update(payload);
        return entry.writeInt((int) checksum.getValue()).writeBytes(payload);
    }

    private static ByteBuf damaged() {
        ByteBuf entry = sound();
        return entry.setByte(entry.writerIndex() - 1, 0);
    }
}
