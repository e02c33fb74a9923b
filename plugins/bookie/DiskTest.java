package driftwood;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a block among a store node's files, syncs it and reads it back, again and again. It leaves no file.
 *
 * <p>It has a thread of its own, so that a disk that hangs can be reported too.
 */
final class DiskTest {
    private static final Logger LOG = LoggerFactory.getLogger(DiskTest.class);
    private static final long PERIOD_MS = 2000;
    private static final long HUNG_AFTER_MS = 20_000;
    private static final long LEAST_ROOM_BYTES = 1 << 20;

    private final Path file;
    private final FileStore disk;
    private final Set<OpenOption> options = new HashSet<>(Set.of(READ, DELETE_ON_CLOSE));
    private final ByteBuffer written = block();
    private final ByteBuffer read = block();
    private volatile Exception failure;
    /** When each thread that is waiting for the disk began to. */
    private final Map<Thread, Long> busySinceNanos = new ConcurrentHashMap<>();

    DiskTest(Path file, FileStore disk, Set<OpenOption> forWriting) {
        this.file = file;
        this.disk = disk;
        options.addAll(forWriting);
    }

    void start() {
        Thread thread = new Thread(this::keepTesting, "disk-test");
        thread.setDaemon(true);
        thread.start();
    }

    /** Notes that this thread waits for the disk, until the result is closed. */
    Closeable watch() {
        busySinceNanos.put(Thread.currentThread(), System.nanoTime());
        return () -> busySinceNanos.remove(Thread.currentThread());
    }

    /** Throws if the last test failed, or if any thread has been waiting for the disk for too long. */
    void check() throws IOException {
        Exception last = failure;
        if (last != null) {
            throw new IOException("the disk fails its test", last);
        }
        long hungIfBefore = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(HUNG_AFTER_MS);
        if (busySinceNanos.values().stream().anyMatch(since -> since - hungIfBefore < 0)) {
            throw new IOException("the disk hangs");
        }
    }

    private void keepTesting() {
        while (true) {
            try (Closeable watched = watch()) {
                test();
                failure = null;
            } catch (Exception error) {
                if (failure == null) {
                    LOG.error("the disk fails: {}: {}", file, error.toString());
                }
                failure = error;
            }
            try {
                Thread.sleep(PERIOD_MS);
            } catch (InterruptedException shutdown) {
                return;
            }
        }
    }

    private void test() throws IOException {
        try (FileChannel channel = FileChannel.open(file, options)) {
            channel.write(written.clear().putLong(0, ThreadLocalRandom.current().nextLong()), 0);
            channel.force(false);
            channel.read(read.clear(), 0);
            if (!read.flip().equals(written.clear())) {
                throw new IOException("it gave back other bytes than it was given");
            }
        } catch (IOException error) {
            // A disk without room is not at fault, and the bookie turns read-only by itself.
            if (disk.getUsableSpace() >= LEAST_ROOM_BYTES) {
                throw error;
            }
        }
    }

    private static ByteBuffer block() {
        int bytes = FilePerLedger.BLOCK_BYTES;
        return ByteBuffer.allocateDirect(2 * bytes).alignedSlice(bytes).slice(0, bytes);
    }
}
