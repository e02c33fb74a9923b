import driftwood.FilePerLedger;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.util.DiskChecker;

/** Drives a store node's storage in the directory given, and prints the files that each step syncs. */
public class Syncs {
    static Path dir;

    public static void main(String[] args) throws Exception {
        dir = Path.of(args[0]);
        FilePerLedger storage = open();
        step("first entry", () -> storage.addEntry(entry(0)));
        step("second entry", () -> storage.addEntry(entry(1)));
        step("read", () -> storage.getEntry(7, 0));
        Files.delete(dir.resolve("current/files/7"));
        step("after the file was deleted", () -> storage.addEntry(entry(0)));
        FilePerLedger next = open();
        step("read by the next process", () -> next.getEntry(7, 0));
    }

    static FilePerLedger open() throws Exception {
        ServerConfiguration settings = new ServerConfiguration();
        settings.setProperty("driftwoodReserveBytes", 0);
        var dirs = new LedgerDirsManager(settings, new File[] {dir.toFile()}, new DiskChecker(0.99f, 0.98f));
        FilePerLedger storage = new FilePerLedger();
        storage.initialize(settings, null, dirs, dirs, null, ByteBufAllocator.DEFAULT);
        return storage;
    }

    static ByteBuf entry(long id) {
        return ByteBufAllocator.DEFAULT.directBuffer().writeLong(7).writeLong(id);
    }

    static void step(String name, Callable<?> action) throws Exception {
        Path events = dir.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.call();
            recording.stop();
            recording.dump(events);
        }
        StringBuilder line = new StringBuilder(name + ":");
        for (var event : RecordingFile.readAllEvents(events)) {
            line.append(" ").append(Path.of(event.getString("path")).getFileName());
        }
        System.out.println(line);
    }
}
