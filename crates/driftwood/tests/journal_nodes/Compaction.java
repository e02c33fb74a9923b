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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.EntryLogCompactor;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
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
    /** Ledgers whose entries come before that of {@code LEDGER} in a log. */
    private static final long FIRST = 2, MIDDLE = 3;
    private static final long FIRST_LOG = 0;
    private static final long LOG_PER_ENTRY = 1;

    private final Path dir;
    private final SingleDirectoryDbLedgerStorage storage;
    private final EntryLogger logs;
    /** The logs as BookKeeper's collector sees them. */
    private final EntryLogger checked;
    private final EntryLogCompactor compactor;
    /** The logs that no entry can be read from. */
    private LongPredicate unreadable = log -> false;
    /** How many of the next entries are written wrongly. */
    private int badWrites;
    private int writes;
    private Step beforeNextWrite;

    private interface Step {
        void run(Compaction node) throws Exception;
    }

    /** The storage has threads that would keep the process alive. */
    public static void main(String[] args) {
        try {
            switch (args[1]) {
                case "errors" -> playErrors(Path.of(args[0]));
                case "damage" -> playDamagedLogs(Path.of(args[0]));
                case "shutdown" -> playShutdown(Path.of(args[0]));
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
        node.compact("an earlier repair's copy is unreadable", old);

        node = new Compaction(dir, LOG_PER_ENTRY);
        old = node.store(damaged());
        node.beforeNextWrite = it -> {
            long copy = it.store(sound());
            it.unreadable = log -> log == copy;
        };
        node.compact("the repaired copy is unreadable", old);
        node.compact("then nothing fails", old);

        node = new Compaction(dir, LOG_PER_ENTRY);
        old = node.store(damaged());
        node.beforeNextWrite = it -> it.store(sound());
        node.compact("a repair overtakes the move", old);

        node = new Compaction(dir, LOG_PER_ENTRY);
        long log = node.store(sound());
        node.badWrites = Integer.MAX_VALUE;
        node.compact("every write is bad", log);
        node.badWrites = 1;
        node.compact("then one write is bad", log);

        node = new Compaction(dir, LOG_PER_ENTRY);
        node.compact("the only copy is damaged", node.store(damaged()));
    }

    private interface Damage {
        /** The file is at the size of the entry in the middle. */
        void apply(RandomAccessFile file) throws IOException;
    }

    private static void playDamagedLogs(Path dir) throws Exception {
        int size = sound().readableBytes(), record = Integer.BYTES + size;
        Map<String, Damage> damages = new LinkedHashMap<>();
        damages.put("nothing", file -> {});
        damages.put("a size past the end", file -> file.writeInt(size ^ 1 << 16));
        damages.put("a size past the memory", file -> file.writeInt(size ^ 1 << 30));
        damages.put("a size that skips an entry", file -> file.writeInt(size + record));
        damages.put("a negative size", file -> file.writeInt(size ^ 1 << 31));
        damages.put("zeros", file -> file.write(new byte[record]));
        for (var damage : damages.entrySet()) {
            for (boolean hasList : new boolean[] {true, false}) {
                Compaction node = withDamagedLog(dir, hasList, damage.getValue());
                node.storage.deleteLedger(MIDDLE);
                node.collect(damage.getKey() + (hasList ? "" : ", after a crash")).close();
            }
        }
        withDamagedLog(dir, true, file -> {
            for (int item = 1; item <= 3; item++) {
                file.seek(file.length() - item * 2 * Long.BYTES);
                file.write(1);
            }
        }).collect("wrong ledgers in the list").close();
        withDamagedLog(dir, false, file -> {
            file.seek(file.length());
            file.writeInt(size);
            file.writeLong(LEDGER);
        }).collect("a torn tail").close();

        Damage pastTheEnd = damages.get("a size past the end");
        Compaction node = withDamagedLog(dir, false, pastTheEnd);
        node.collect("a live entry's size");
        node.store(sound(MIDDLE));
        node.collect("then it is repaired").close();

        node = withDamagedLog(dir, false, pastTheEnd);
        node.storage.deleteLedger(MIDDLE);
        node.unreadable = log -> true;
        node.collect("a size, and reads fail");
        node.collect("then nothing fails").close();

        node = withDamagedLog(dir, false, pastTheEnd);
        node.checked.getEntryLogMetadata(FIRST_LOG);
        node.checked.removeEntryLog(FIRST_LOG);
        node.report("a removal while the index points there", FIRST_LOG);
        for (long ledger : new long[] {FIRST, MIDDLE, LEDGER}) {
            node.storage.deleteLedger(ledger);
        }
        node.collect("then its ledgers are deleted");
    }

    /** BookKeeper interrupts its collector, and does not wait for it. */
    private static void playShutdown(Path dir) throws Exception {
        Compaction node = withDamagedLog(dir, false, file -> file.writeInt(0));
        node.close();
        Thread.currentThread().interrupt();
        try {
            System.out.println(node.checked.getEntryLogMetadata(FIRST_LOG));
        } catch (IOException error) {
            System.out.println(error.getMessage());
        }
        node.checked.removeEntryLog(FIRST_LOG);
        System.out.println(node.logs.logExists(FIRST_LOG) ? "kept" : "removed");
    }

    /** The first log has one entry of each ledger, and a crash leaves it without the list of those ledgers. */
    private static Compaction withDamagedLog(Path dir, boolean hasList, Damage damage) throws Exception {
        Compaction node = new Compaction(dir, 1 << 20);
        for (long ledger : new long[] {FIRST, MIDDLE, LEDGER}) {
            node.store(sound(ledger));
        }
        Path path = node.dir.resolve("current/" + FIRST_LOG + ".log");
        byte[] whileOpen = Files.readAllBytes(path);
        // This does not fit, and so closes the log.
        node.storage.addEntry(Unpooled.buffer().writeLong(Integer.MAX_VALUE).writeZero(1 << 20));
        node.storage.flush();
        if (!hasList) {
            Files.write(path, whileOpen);
        }
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek((int) node.storage.getEntryLocationIndex().getLocation(MIDDLE, 0) - Integer.BYTES);
            damage.apply(file);
        }
        return node;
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
        checked = (EntryLogger) create("CheckedLogs", logs, dirs.getAllLedgerDirs().get(0));
        storage = (SingleDirectoryDbLedgerStorage) create("CheckedStorage", settings, null, dirs, dirs, checked,
                NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT, 1L << 23, 1L << 20, 0, 0L);
        compactor = new EntryLogCompactor(settings, checked, storage, checked::removeEntryLog);
    }

    private static Object create(String name, Object... args) throws Exception {
        var constructor = Class.forName("driftwood." + name).getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        return constructor.newInstance(args);
    }

    private EntryLogger failing(EntryLogger real) {
        InvocationHandler handler = (proxy, method, args) -> {
            if (method.getName().equals("readEntry") && unreadable.test((long) args[args.length - 1] >> 32)) {
                throw new IOException("Input/output error");
            }
            if (method.getName().equals("addEntry") && beforeNextWrite != null) {
                Step step = beforeNextWrite;
                beforeNextWrite = null;
                step.run(this);
            }
            writes += method.getName().equals("addEntry") ? 1 : 0;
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
        storage.setMasterKey(entry.getLong(0), new byte[0]);
        storage.addEntry(entry);
        storage.flush();
        return location() >> 32;
    }

    private void compact(String fault, long log) throws IOException {
        if (logs.logExists(log)) {
            compactor.compact(checked.getEntryLogMetadata(log));
        }
        report(fault, log);
    }

    /** Does to the first log what BookKeeper's collector does, and also prints how many entries that wrote. */
    private Compaction collect(String fault) throws IOException {
        writes = 0;
        try {
            EntryLogMetadata ledgers = checked.getEntryLogMetadata(FIRST_LOG);
            for (long ledger : ledgers.getLedgersMap().keys()) {
                if (!storage.ledgerExists(ledger)) {
                    ledgers.removeLedgerIf(it -> it == ledger);
                }
            }
            if (ledgers.isEmpty()) {
                checked.removeEntryLog(FIRST_LOG);
            } else {
                compactor.compact(ledgers);
            }
        } catch (OutOfMemoryError error) {
            fault += ": out of memory";
        }
        report(fault + ": " + writes + " moved", FIRST_LOG);
        return this;
    }

    /** An open index reserves over 100 MB of disk. */
    private void close() throws InterruptedException {
        storage.shutdown();
    }

    private void report(String fault, long log) {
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
        return sound(LEDGER);
    }

    private static ByteBuf sound(long ledger) {
        byte[] payload = {1, 2, 3};
        ByteBuf entry = Unpooled.buffer().writeLong(ledger).writeLong(0).writeLong(-1).writeLong(payload.length);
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
