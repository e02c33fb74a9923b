package driftwood;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.bookkeeper.bookie.BookieFileChannel;
import org.apache.bookkeeper.bookie.FileChannelProvider;
import org.apache.bookkeeper.conf.ServerConfiguration;

/**
 * Gives a bookie write-ahead logs that have been filled with zeros ahead of time.
 *
 * <p>BookKeeper's own are sparse, so nearly every sync allocates a block and must write the file
 * system's metadata as well. Overwriting takes a quarter of the time. A hole reads as zeros too, so
 * the format is the same, and so is what a crash leaves behind.
 */
public final class ZeroedJournal implements FileChannelProvider {
    /** BookKeeper takes no notice of a file whose name does not end in ".txn". */
    private static final String SPARE = "spare";
    private static final int STRIDE_BYTES = 256 << 10;
    /** The kernel caches a file in pieces as large as its writes, and each sync walks a whole piece. */
    private static final int WRITE_BYTES = 4 << 10;
    /** After each stride the disk is left to the real log for this many times as long. */
    private static final int PAUSE_FACTOR = 4;

    /** Completes once the spare is whole and synced. There is none before the first log. */
    private CompletableFuture<Void> filling;

    @Override
    public BookieFileChannel open(File file, ServerConfiguration settings) {
        return new Log(file, settings.getMaxJournalSizeMB() << 20);
    }

    @Override
    public void close(BookieFileChannel log) throws IOException {
        log.close();
    }

    @Override
    public void close() {}

    /** Swaps an empty log for the spare. Without one the log stays sparse, which is only slower. */
    private synchronized void replace(Path log, long bytes) throws IOException {
        Path spare = log.resolveSibling(SPARE);
        if (filling == null) {
            filling = fillInBackground(spare, bytes, 0);
            filling.exceptionally(failure -> null).join();
        }
        if (!filling.isDone()) {
            return;
        }
        if (!filling.isCompletedExceptionally()) {
            Files.move(spare, log, ATOMIC_MOVE);
            // Syncing the log would not make its new name durable.
            try (FileChannel directory = FileChannel.open(log.getParent())) {
                directory.force(true);
            }
        }
        filling = fillInBackground(spare, bytes, PAUSE_FACTOR);
    }

    private static CompletableFuture<Void> fillInBackground(
            Path spare, long bytes, int pauseFactor) {
        CompletableFuture<Void> filled = new CompletableFuture<>();
        Thread filler = new Thread(() -> {
            try {
                fill(spare, bytes, pauseFactor);
                filled.complete(null);
            } catch (IOException failure) {
                // Most likely the disk is full, and the real log needs the room.
                spare.toFile().delete();
                filled.completeExceptionally(failure);
            }
        }, "journal-filler");
        filler.setDaemon(true);
        filler.start();
        return filled;
    }

    private static void fill(Path spare, long bytes, int pauseFactor) throws IOException {
        ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
        try (FileChannel file = FileChannel.open(spare, CREATE, TRUNCATE_EXISTING, WRITE)) {
            while (file.position() < bytes) {
                long began = System.nanoTime();
                for (int written = 0; written < STRIDE_BYTES; ) {
                    written += file.write(zeros.clear());
                }
                if (pauseFactor > 0) {
                    file.force(false);
                    LockSupport.parkNanos((System.nanoTime() - began) * pauseFactor);
                }
            }
            file.force(true);
        }
    }

    private final class Log implements BookieFileChannel {
        private final File file;
        private final long bytes;
        /** An old log is opened only to be replayed, and must never be replaced. */
        private final boolean isNew;
        private RandomAccessFile opened;

        Log(File file, long bytes) {
            this.file = file;
            this.bytes = bytes;
            this.isNew = !file.exists();
        }

        @Override
        public boolean fileExists(File other) {
            return other.exists();
        }

        @Override
        public synchronized FileChannel getFileChannel() throws IOException {
            if (opened == null) {
                if (isNew) {
                    replace(file.toPath(), bytes);
                }
                opened = new RandomAccessFile(file, "rw");
            }
            return opened.getChannel();
        }

        @Override
        public synchronized FileDescriptor getFD() throws IOException {
            getFileChannel();
            return opened.getFD();
        }

        @Override
        public synchronized void close() throws IOException {
            if (opened != null) {
                opened.close();
            }
        }
    }
}
