package driftwood;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.EntryLogMetadata;

/**
 * Reads one of BookKeeper's entry logs, and believes no size that the entry's checksum does not confirm.
 *
 * <pre>
 *   file:    1024 bytes of header | record...
 *   record:  size: i32 | ledger: i64 | entry: i64 | 16 bytes | CRC32C of the rest of the entry: i32 | payload
 *       or:  size: i32 | -1: i64 | -2: i64 | count: i32 | count * (ledger: i64 | bytes: i64)
 * </pre>
 *
 * <p>The second kind is BookKeeper's list of the log's ledgers. It has no checksum, so it is skipped.
 */
final class EntryLogFile {
    static final int SIZE_BYTES = Integer.BYTES;
    private static final int FILE_HEADER_BYTES = 1024;
    private static final int IDS_BYTES = 2 * Long.BYTES;
    private static final long LIST_LEDGER = -1, LIST_ENTRY = -2, LIST_ITEM_BYTES = 2 * Long.BYTES;
    private static final int BUFFER_BYTES = 64 << 10;

    private EntryLogFile() {}

    /** Counts the bytes of each ledger. It throws unless the whole file is made of sound records. */
    static EntryLogMetadata verify(long log, File file) throws IOException {
        EntryLogMetadata ledgers = new EntryLogMetadata(log);
        byte[] buffer = new byte[BUFFER_BYTES];
        ByteBuffer fields = ByteBuffer.wrap(buffer);
        CRC32C checksum = new CRC32C();
        long end = Files.size(file.toPath());
        try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(file), BUFFER_BYTES))) {
            in.readNBytes(FILE_HEADER_BYTES);
            for (long at = FILE_HEADER_BYTES; at < end; ) {
                long size = in.readInt();
                require(size >= CheckedStorage.HEADER_BYTES && size <= end - at - SIZE_BYTES, at);
                in.readFully(buffer, 0, CheckedStorage.HEADER_BYTES);
                long ledger = fields.getLong(0), left = size - CheckedStorage.HEADER_BYTES;
                if (ledger == LIST_LEDGER && fields.getLong(Long.BYTES) == LIST_ENTRY) {
                    require(size == IDS_BYTES + Integer.BYTES + fields.getInt(IDS_BYTES) * LIST_ITEM_BYTES, at);
                    in.skipNBytes(left);
                } else {
                    int expected = fields.getInt(CheckedStorage.FIELDS_BYTES);
                    checksum.reset();
                    checksum.update(buffer, 0, CheckedStorage.FIELDS_BYTES);
                    for (; left > 0; left -= BUFFER_BYTES) {
                        int bytes = (int) Math.min(left, BUFFER_BYTES);
                        in.readFully(buffer, 0, bytes);
                        checksum.update(buffer, 0, bytes);
                    }
                    require((int) checksum.getValue() == expected, at);
                    ledgers.addLedgerSize(ledger, SIZE_BYTES + size);
                }
                at += SIZE_BYTES + size;
            }
        }
        return ledgers;
    }

    private static void require(boolean isSound, long at) throws IOException {
        if (!isSound) {
            throw new IOException("the record at byte " + at + " is damaged or cut short");
        }
    }
}
