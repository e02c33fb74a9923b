package driftwood;

import java.io.File;
import java.io.FileDescriptor;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import org.apache.bookkeeper.bookie.BookieFileChannel;
import org.apache.bookkeeper.bookie.FileChannelProvider;
import org.apache.bookkeeper.conf.ServerConfiguration;

/**
 * Gives a store node a write-ahead log that discards what it is given.
 *
 * <p>Even with entries kept out of that log, BookKeeper notes each ledger's key there, and shuts down
 * if it cannot. A store node has no use for keys, and must go on serving reads when its disk is full.
 */
public final class NoJournal implements FileChannelProvider {
    @Override
    public BookieFileChannel open(File file, ServerConfiguration settings) {
        return new Sink();
    }

    @Override public void close(BookieFileChannel log) {}
    @Override public void close() {}

    private static final class Sink extends FileChannel implements BookieFileChannel {
        private long position;

        @Override
        public int write(ByteBuffer bytes, long at) {
            int count = bytes.remaining();
            bytes.position(bytes.limit());
            return count;
        }

        @Override
        public int write(ByteBuffer bytes) {
            position += bytes.remaining();
            return write(bytes, position);
        }

        @Override
        public FileChannel position(long to) {
            position = to;
            return this;
        }

        @Override public long position() { return position; }
        @Override public long size() { return position; }
        @Override public void force(boolean withMetadata) {}
        @Override protected void implCloseChannel() {}
        @Override public FileChannel getFileChannel() { return this; }
        @Override public boolean fileExists(File file) { return file.exists(); }

        // The rest is for reading a log, and the launcher leaves none to be read.

        @Override public FileDescriptor getFD() { throw refusal(); }
        @Override public int read(ByteBuffer to) { throw refusal(); }
        @Override public int read(ByteBuffer to, long at) { throw refusal(); }
        @Override public long read(ByteBuffer[] to, int first, int count) { throw refusal(); }
        @Override public long write(ByteBuffer[] from, int first, int count) { throw refusal(); }
        @Override public FileChannel truncate(long size) { throw refusal(); }
        @Override public long transferTo(long at, long count, WritableByteChannel to) { throw refusal(); }
        @Override public long transferFrom(ReadableByteChannel from, long at, long count) { throw refusal(); }
        @Override public MappedByteBuffer map(MapMode mode, long at, long size) { throw refusal(); }
        @Override public FileLock lock(long at, long size, boolean isShared) { throw refusal(); }
        @Override public FileLock tryLock(long at, long size, boolean isShared) { throw refusal(); }

        private static UnsupportedOperationException refusal() {
            return new UnsupportedOperationException("a store node keeps no write-ahead log");
        }
    }
}
