package driftwood;

import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Reads all of a journal node's indexes, and changes nothing. If one is damaged, it prints how.
 *
 * <pre>
 *   driftwood.CheckIndex DIRECTORY...
 * </pre>
 */
public final class CheckIndex {
    private static final int DAMAGED = 65;

    public static void main(String[] dirs) throws RocksDBException {
        RocksDB.loadLibrary();
        for (String dir : dirs) {
            try (var options = new Options();
                    var db = RocksDB.openReadOnly(options, dir)) {
                db.verifyChecksum();
            } catch (RocksDBException error) {
                if (!isDamage(error)) {
                    throw error;
                }
                System.out.println(dir + ": " + error.getMessage());
                System.exit(DAMAGED);
            }
        }
    }

    /** A lack of memory, descriptors or permission says nothing about the files. */
    private static boolean isDamage(RocksDBException error) {
        Status.Code code = error.getStatus() == null ? null : error.getStatus().getCode();
        String message = String.valueOf(error.getMessage());
        return code == Status.Code.Corruption
                || code == Status.Code.NotFound
                || message.contains("No such file or directory")
                || message.contains("Is a directory")
                || message.contains("Input/output error");
    }
}
