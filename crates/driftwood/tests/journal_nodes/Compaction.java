import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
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
 * <p>For each fault it prints whether the log was removed, and how its one entry reads once the fault is over.
 */
public final class Compaction {
    private static final long LEDGER = 1;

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
            play(Path.of(args[0]));
        } catch (Throwable error) {
            error.printStackTrace(System.out);
        }
        System.exit(0);
    }

    private static void play(Path dir) throws Exception {
        Compaction node = new Compaction(dir);
        long only = node.store(sound());
        node.unreadable = log -> log != only;
        node.compact("the moved copy is unreadable", only);
        node.compact("then nothing fails", only);

        node = new Compaction(dir);
        long old = node.store(damaged()), repaired = node.store(sound());
        node.unreadable = log -> log == repaired;
        node.compact("the repaired copy is unreadable", old);
        node.compact("then nothing fails", old);

        node = new Compaction(dir);
        long log = node.store(sound());
        node.badWrites = Integer.MAX_VALUE;
        node.compact("every write is bad", log);
        node.badWrites = 1;
        node.compact("then one write is bad", log);

        node = new Compaction(dir);
        node.compact("the only copy is damaged", node.store(damaged()));
    }

    private Compaction(Path parent) throws Exception {
        Path dir = Files.createTempDirectory(parent, "node");
        Files.createDirectory(dir.resolve("current"));
        ServerConfiguration settings = new ServerConfiguration();
        settings.setLedgerDirNames(new String[] {dir.toString()});
        settings.setAllowLoopback(true).setAdvertisedAddress("127.0.0.1");
        // So each entry gets a log of its own.
        settings.setEntryLogSizeLimit(1);
        settings.setEntryLogFilePreAllocationEnabled(false);
        var dirs = new LedgerDirsManager(settings, settings.getLedgerDirs(), new DiskChecker(0.9999f, 0.9999f));
        logs = failing(new DefaultEntryLogger(
                settings, dirs, null, NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT));
        var constructor = Class.forName("driftwood.CheckedStorage").getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        storage = (SingleDirectoryDbLedgerStorage) constructor.newInstance(settings, null, dirs, dirs, logs,
                NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT, 1L << 20, 1L << 20, 0, 0L);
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

    /** It goes past the caches. */
    private String read() {
        try {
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
