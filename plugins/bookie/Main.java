package driftwood;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.meta.LedgerManagerFactory;
import org.apache.bookkeeper.meta.MetadataBookieDriver;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.meta.exceptions.Code;
import org.apache.bookkeeper.meta.exceptions.MetadataException;
import org.apache.bookkeeper.meta.zk.ZKMetadataBookieDriver;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a bookie that waits for ZooKeeper however long it takes, and keeps a companion running.
 *
 * <pre>
 *   driftwood.Main SETTINGS_FILE [COMPANION ARGUMENT...]
 * </pre>
 */
public final class Main {
    private static final Logger LOG = LoggerFactory.getLogger(Main.class);
    private static final long RESTART_PAUSE_MS = 1000;
    private static final int SILENT_SECONDS_MAX = 15;

    public static void main(String[] args) {
        DialsOnlyMetadata.install();
        MetadataDrivers.registerBookieDriver("zk", PatientDriver.class, true);
        List<String> companion = List.of(args).subList(1, args.length);
        if (!companion.isEmpty()) {
            // The companion has itself killed when this thread ends, which is with the process.
            Thread supervisor = new Thread(() -> keepRunning(companion), "companion");
            supervisor.setDaemon(true);
            supervisor.start();
        }
        org.apache.bookkeeper.server.Main.main(new String[] {"--conf", args[0]});
    }

    private static void keepRunning(List<String> command) {
        try {
            while (true) {
                try {
                    int status = watch(new ProcessBuilder(command).inheritIO().redirectOutput(Redirect.PIPE).start());
                    LOG.warn("{} ended with status {}, and is started again", command, status);
                } catch (IOException error) {
                    LOG.warn("cannot start {} for now: {}", command, error.toString());
                }
                Thread.sleep(RESTART_PAUSE_MS);
            }
        } catch (InterruptedException shutdown) {
            // The process is ending.
        }
    }

    /**
     * Returns how the companion ends, and kills one that has stopped writing to its standard output. It counts
     * seconds one by one, so that a pause of the whole machine is only one of them.
     */
    private static int watch(Process companion) throws InterruptedException {
        int silentSeconds = 0;
        while (!companion.waitFor(1, TimeUnit.SECONDS)) {
            silentSeconds = hasWritten(companion.getInputStream()) ? 0 : silentSeconds + 1;
            if (silentSeconds == SILENT_SECONDS_MAX) {
                LOG.warn("process {} has been silent for {} s, and is killed", companion.pid(), silentSeconds);
                companion.destroyForcibly();
            }
        }
        return companion.exitValue();
    }

    private static boolean hasWritten(InputStream output) {
        try {
            return output.readNBytes(output.available()).length > 0;
        } catch (IOException closed) {
            return false;
        }
    }

    /** BookKeeper's own retries everything but its first connection, which gets one session timeout. */
    public static final class PatientDriver extends ZKMetadataBookieDriver {
        private Tombstones tombstones;

        @Override
        public synchronized RegistrationManager createRegistrationManager() {
            return new Registration((ServerConfiguration) conf, zk);
        }

        @Override
        public synchronized LedgerManagerFactory getLedgerManagerFactory() throws MetadataException {
            if (tombstones == null) {
                try {
                    tombstones = new Tombstones(zk, ledgersRootPath, conf.getLong("driftwoodOrphanGraceMs"));
                } catch (KeeperException | InterruptedException error) {
                    throw new MetadataException(Code.METADATA_SERVICE_ERROR, error);
                }
            }
            return tombstones.guard(super.getLedgerManagerFactory());
        }

        @Override
        public synchronized MetadataBookieDriver initialize(ServerConfiguration settings, StatsLogger stats)
                throws MetadataException {
            while (true) {
                try {
                    return super.initialize(settings, stats);
                } catch (MetadataException error) {
                    if (!(error.getCause() instanceof KeeperException.ConnectionLossException)) {
                        throw error;
                    }
                    LOG.warn("the bookie is still waiting for the metadata nodes");
                }
            }
        }
    }
}
